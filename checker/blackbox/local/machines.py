"""A cluster whose nodes are QEMU virtual machines, so that one can be put back with its memory.

Each machine runs just its node, and switches itself off when that exits. It is emulated, which is
slow but needs no privileges. Its network card leads only to this machine's loopback.
"""

import json
import re
import shutil
import subprocess
from collections.abc import Iterable
from pathlib import Path

from .cluster import Cluster
from .proxy import Proxy

#: QEMU's name, inside a guest, for the loopback address outside it.
_OUTSIDE = "10.0.2.2"
_INIT = """#!/busybox sh
/busybox mkdir -p /bin /dev /proc /disk && /busybox --install /bin
mount -t devtmpfs dev /dev; mount -t proc proc /proc
for module in /modules/*; do insmod $module; done
mount /dev/vda /disk
ip address add 10.0.2.15/24 dev eth0; ip link set eth0 up
/tidewater node --config /cluster.toml --id $node --data /disk/data
echo "the node exited with $?"; umount /disk; reboot -f
"""


class Machines(Cluster):
    def __init__(
        self, program: Path, folder: Path, nodes: int, flags: list[str], kernel: Path
    ) -> None:
        """`kernel` is an unpacked Debian kernel package."""
        super().__init__(program, folder, nodes, True, flags, Proxy())
        (self._kernel,) = kernel.glob("boot/vmlinuz-*")
        root = folder / "root"
        _lay_out_system(root, program, kernel)
        shutil.copy(folder / "ca.pem", root)
        for node in self.nodes:
            for secret in folder.glob(f"node-{node}.*"):
                shutil.copy(secret, root)
            (root / "cluster.toml").write_text(self._as_seen_inside(node))
            self._make_disks(node, root)

    def _as_seen_inside(self, node: int) -> str:
        text = self.configuration(node).read_text()
        own = "|".join(map(str, self._ports_of(node)))
        return re.sub(rf'127.0.0.1:({own})"', r'0.0.0.0:\1"', text).replace("127.0.0.1", _OUTSIDE)

    def _ports_of(self, node: int) -> tuple[int, int]:
        http = int(self.target.addresses[node].rpartition(":")[2])
        return http, http + 1

    def _make_disks(self, node: int, root: Path) -> None:
        script = f"""(cd '{root}' && find . | cpio --quiet -o -H newc) > boot
            mkfs.ext4 -q raw 1g && qemu-img convert -O qcow2 raw disk && rm raw"""
        _output("sh", "-ec", script, cwd=self.data(node).parent)

    def start(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            disks = self.data(node).parent
            doors = ",".join(f"hostfwd=tcp:127.0.0.1:{p}-:{p}" for p in self._ports_of(node))
            command = ["qemu-system-x86_64", "-cpu", "max", "-m", "768", "-no-reboot"]
            command += ["-kernel", str(self._kernel), "-initrd", str(disks / "boot")]
            command += ["-append", f"console=ttyS0 quiet panic=-1 node={node}"]
            command += ["-drive", f"file={disks / 'disk'},if=virtio,cache=unsafe"]
            command += ["-nic", f"user,model=virtio,{doors}", "-display", "none", "-qmp", "stdio"]
            command += ["-chardev", f"file,id=log,append=on,path={self._folder}/node-{node}.log"]
            command += ["-serial", "chardev:log"]
            pipe = subprocess.PIPE
            self._processes[node] = subprocess.Popen(command, stdin=pipe, stdout=pipe, bufsize=0)
            self._ask(node, "qmp_capabilities", {})

    def tell(self, node: int, line: str) -> None:
        """Runs a command of QEMU's monitor, such as `savevm NAME`."""
        if complaint := self._ask(node, "human-monitor-command", {"command-line": line}):
            raise RuntimeError(f"QEMU answered `{line}` with {complaint}")

    def _ask(self, node: int, command: str, arguments: dict[str, str]) -> object:
        qemu = self._processes[node]
        assert qemu.stdin and qemu.stdout
        qemu.stdin.write(json.dumps({"execute": command, "arguments": arguments}).encode() + b"\n")
        for reply in map(json.loads, qemu.stdout):
            if "return" in reply or "error" in reply:
                return reply.get("return", reply)
        raise RuntimeError(f"machine {node} is off; read its log")


def _lay_out_system(root: Path, program: Path, kernel: Path) -> None:
    (root / "modules").mkdir(parents=True)
    (root / "init").write_text(_INIT)
    (root / "init").chmod(0o755)
    shutil.copy("/bin/busybox", root)
    _output("strip", program, "-o", root / "tidewater")
    for library in re.findall(r"(/\S+) \(", _output("ldd", program)):
        _output("cp", "--parents", library, root)
    version = next(kernel.glob("lib/modules/*")).name
    _output("depmod", "-b", kernel, version)
    drivers = ["virtio_pci", "virtio_blk", "virtio_net"]
    needed = _output("modprobe", "-d", kernel, "-S", version, "--show-depends", "-a", *drivers)
    for place, module in enumerate(dict.fromkeys(re.findall(r"insmod (\S+)", needed))):
        shutil.copy(module, root / "modules" / f"{place:02}.ko")


def _output(*command: str | Path, cwd: Path | None = None) -> str:
    return subprocess.run(command, cwd=cwd, check=True, stdout=subprocess.PIPE, text=True).stdout
