"""Node processes on loopback, which reach each other over a network that we can cut."""

import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from ..clients.connection import Target
from ..clients.session import TIMEOUT
from .firewall import Firewall
from .ports import Ports
from .proxy import Proxy

#: The documents allow three seconds at most. The rest is for a busy machine.
_TIME_TO_STOP = 15


class Cluster:
    def __init__(
        self,
        program: Path,
        folder: Path,
        nodes: int,
        tls: bool,
        flags: list[str],
        network: Proxy | Firewall,
    ) -> None:
        """`flags` go to `tidewater init`."""
        self.nodes = list(range(nodes))
        self.network = network
        #: How many zones the nodes are dealt to in turn. It is 0 if they have none.
        self.zones = int(flags[flags.index("--zones") + 1]) if "--zones" in flags else 0
        #: Nodes that exited without being told to.
        self.crashes: list[str] = []
        self._program, self._folder = program, folder
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._ports = Ports()
        ports = self._ports.take(2 * nodes)
        addresses = [f"127.0.0.1:{port}" for port in (ports[::2] if tls else ports[:nodes])]
        place = ["--nodes", str(nodes), "--port", str(ports[0])]
        place = ["--hosts", ",".join(addresses)] if tls else place
        init = [str(program), "init", str(folder), *place, *flags]
        subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        self.target = Target(addresses, folder if tls else None)
        self._ids = 0
        self._take_in(nodes)

    def _take_in(self, count: int) -> list[int]:
        """Makes room for the nodes that were just appended to cluster.toml."""
        new = list(range(self._ids, self._ids + count))
        self._ids += count
        for node in new:
            self.data(node).parent.mkdir()
        for node in [*self.nodes, *new]:
            self._write_configuration(node)
        return new

    def form(self) -> None:
        self._operate("form")

    def begin_forming(self) -> subprocess.Popen[bytes]:
        """Starts a `form` that the caller is to kill."""
        with (self._folder / "operator.log").open("a") as log:
            line = [str(self._program), "form", str(self._folder)]
            return subprocess.Popen(line, stdout=log, stderr=log)

    def add_guests(self, count: int, meanwhile: Callable[[], None]) -> list[int]:
        """Adds nodes that the usual clients ignore, and returns once they are full members."""
        addresses = [f"127.0.0.1:{port}" for port in self._ports.take(2 * count)[::2]]
        zones = ["--zones", str(self.zones)] if self.zones else []
        self._operate("add-node", *addresses, *zones, "--no-wait")
        guests = self._take_in(count)
        self.target.addresses += addresses
        self.start(guests)
        meanwhile()
        self._operate("add-node", *addresses)
        return guests

    def set_replicas(self, count: int) -> None:
        self._operate("set-replicas", str(count))

    def remove(self, guests: list[int]) -> None:
        self.dismiss(guests)
        self.discard(guests)

    def dismiss(self, nodes: list[int]) -> None:
        """Removes nodes from the cluster, and leaves them to stop by themselves."""
        self._operate("remove-node", *map(str, nodes))

    def discard(self, nodes: list[int]) -> None:
        """Kills nodes that may well have stopped by themselves."""
        for process in filter(None, (self._processes.pop(node, None) for node in nodes)):
            process.kill()
            process.wait()

    def _operate(self, command: str, *arguments: str) -> None:
        line = [str(self._program), command, str(self._folder), *arguments]
        with (self._folder / "operator.log").open("a") as log:
            subprocess.run(line, stdout=log, stderr=log, check=True, timeout=TIMEOUT)

    def _write_configuration(self, node: int) -> None:
        peers = iter(range(self._ids))

        def routed(line: re.Match[str]) -> str:
            return f'peer = "{self.network.route(node, next(peers), int(line[1]))}"'

        shared = (self._folder / "cluster.toml").read_text()
        own = re.sub(r'peer = "127.0.0.1:(\d+)"', routed, shared)
        self.configuration(node).write_text(own)

    def configuration(self, node: int) -> Path:
        return self._folder / f"cluster-{node}.toml"

    def configurations(self) -> dict[int, str]:
        return {node: self.configuration(node).read_text() for node in self.nodes}

    def data(self, node: int) -> Path:
        return self._folder / f"disk-{node}" / "data"

    def output(self, node: int) -> Path:
        return self._folder / f"node-{node}.log"

    def mount_small_disks(self) -> None:
        """Needs root. They are ext4, because a full tmpfs is kinder than a full disk."""
        for node in self.nodes:
            image, disk = self._folder / f"image-{node}", self.data(node).parent
            subprocess.run(
                ["mkfs.ext4", "-q", "-b", "4096", image, "400m"],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            subprocess.run(["mount", "-o", "loop", image, disk], check=True)
            image.unlink()

    def start(self, nodes: Iterable[int]) -> None:
        for node in nodes:
            command = [str(self._program), "node", "--id", str(node), "--threads", "2"]
            command += ["--config", str(self.configuration(node))]
            command += ["--data", str(self.data(node))]
            with self.output(node).open("a") as log:
                self._processes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def send(self, number: signal.Signals, nodes: Iterable[int]) -> None:
        for node in nodes:
            self._processes[node].send_signal(number)

    def kill(self, nodes: Iterable[int]) -> None:
        victims = {node: self._processes.pop(node) for node in nodes if node in self._processes}
        for node, process in victims.items():
            if process.poll() is not None:
                self.crashes.append(f"node {node} exited by itself with {process.returncode}")
            process.kill()
        for process in victims.values():
            process.wait()

    def restart(self, nodes: list[int], after: float = 0) -> None:
        self.kill(nodes)
        time.sleep(after)
        self.start(nodes)

    def await_exit(self, node: int) -> int | None:
        """The exit code of a node that has cause to stop. If it will not, we kill it."""
        process = self._processes.pop(node)
        try:
            return process.wait(_TIME_TO_STOP)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            return None

    def stop(self) -> None:
        self.kill(list(self._processes))
        for log in self._folder.glob("*.log"):
            lines = log.read_text(errors="replace").splitlines()
            self.crashes += [f"{log.stem}: {line}" for line in lines if "panicked at" in line]
        for disk in filter(Path.is_mount, self._folder.glob("disk-*")):
            subprocess.run(["umount", disk], check=True)

    def delete_data(self) -> None:
        for folder in self._folder.glob("disk-*"):
            shutil.rmtree(folder)
