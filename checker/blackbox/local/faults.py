"""The faults. Each returns once a majority can talk again and nothing more will be done."""

import json
import random
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from ..clients.session import Session, wait_until
from ..record import Fault, Trouble, now
from .cluster import Cluster

#: Longer than the documents say that any failure takes to be noticed.
_HOLD = 5.5


class Nemesis:
    """Never fails more than a minority of the disks: a damaged node is rebuilt before we go on."""

    def __init__(self, cluster: Cluster, session: Session) -> None:
        self._cluster, self._session = cluster, session
        self._random = session.random("faults")
        self._damaged: list[int] = []
        self._fault = Fault("", 0, 0)

    def run(self, names: list[str]) -> None:
        """Inflicts those faults in a random order, and then loses a minority for good."""
        for name in [*self._random.sample(names, len(names)), "lose-minority"]:
            time.sleep(self._random.uniform(0.5, 1.5))
            self._fault = Fault(name, now(), 0)
            FAULTS.get(name, Nemesis._lose_minority)(self)
            self._fault.end = now()
            self._session.recorder.note(self._fault)
            if not self._session.await_backlog() or not self._await_repair():
                return

    def _await_repair(self) -> bool:
        def sound(node: int) -> bool:
            metrics = self._session.target.probe(node, "/metrics") or ""
            return "\ntidewater_ready 1\n" in metrics and "_missing_fragments 0\n" in metrics

        for node in self._others(self._fault.lost):
            if not wait_until(lambda: sound(node)):
                text = f"node {node} was not ready and rebuilt a minute after {self._fault.name}"
                self._session.recorder.note(Trouble(now(), text))
                return False
        return True

    def _victims(self, count: int) -> list[int]:
        """Half of the time, the leader is among them."""
        nodes = self._random.sample(self._cluster.nodes, len(self._cluster.nodes))
        if self._random.random() < 0.5:
            leader = json.loads(self._session.target.probe(nodes[0], "/v1/status") or "{}").get(
                "leader"
            )
            nodes.sort(key=lambda node: node != leader)
        self._fault.name += f" {sorted(nodes[:count])}"
        return nodes[:count]

    def _minority(self) -> list[int]:
        return self._victims((len(self._cluster.nodes) - 1) // 2)

    def _others(self, nodes: list[int]) -> list[int]:
        return [node for node in self._cluster.nodes if node not in nodes]

    def _kill_one(self) -> None:
        self._restart(self._victims(1), self._random.choice([0, _HOLD]))

    def _kill_all(self) -> None:
        self._restart(self._cluster.nodes, 0.5)

    def _kill_during_recovery(self) -> None:
        self._kill_all()
        for _ in range(3):
            time.sleep(self._random.uniform(0.2, 2))
            self._restart(self._random.sample(self._cluster.nodes, 2), 0)

    def _restart(self, nodes: list[int], after: float) -> None:
        self._cluster.kill(nodes)
        time.sleep(after)
        self._cluster.start(nodes)

    def _pause(self) -> None:
        nodes = self._victims(self._random.randint(1, len(self._cluster.nodes) - 1))
        self._cluster.send(SIGSTOP, nodes)
        time.sleep(_HOLD)
        self._cluster.send(SIGCONT, nodes)

    def _partition(self) -> None:
        nodes = self._fault.cut_off = self._minority()
        self._cut((nodes, self._others(nodes)), (self._others(nodes), nodes))

    def _partition_one_way(self) -> None:
        nodes = self._fault.cut_off = self._minority()
        self._cut(self._random.choice([(nodes, self._others(nodes)), (self._others(nodes), nodes)]))

    def _partition_partly(self) -> None:
        """Two nodes lose each other, while everyone else hears both."""
        a, b = self._victims(2)
        self._cut(([a], [b]), ([b], [a]))

    def _cut(self, *directions: tuple[list[int], list[int]]) -> None:
        for senders, receivers in directions:
            self._cluster.network.cut(senders, receivers)
        time.sleep(_HOLD)
        self._cluster.network.heal()

    def _full_disk(self) -> None:
        """Another program takes every byte, and goes on taking any that a node lets go of."""
        nodes = self._victims(self._random.randint(1, len(self._cluster.nodes)))
        fillers = [self._cluster.data(node).with_name("filler") for node in nodes]
        until = now() + _HOLD
        while now() < until:
            for filler in fillers:
                with suppress(OSError), filler.open("ab", buffering=0) as file:
                    while True:
                        file.write(bytes(4096))
            time.sleep(0.05)
        for filler in fillers:
            filler.unlink()

    def _resize(self) -> None:
        """Two nodes join while others crash. Then both are removed, one of them dead."""

        def crash() -> None:
            time.sleep(self._random.uniform(0, 1.5))
            self._restart(self._minority(), 0)

        try:
            guests = self._cluster.add_guests(2, meanwhile=crash)
            time.sleep(1)
            self._cluster.kill(guests[:1])
            self._cluster.remove(guests)
        except subprocess.SubprocessError as error:
            self._session.recorder.note(Trouble(now(), f"{error}; see operator.log"))

    def _wipe(self) -> None:
        self._damage(self._minority(), shutil.rmtree)

    def _corrupt(self) -> None:
        self._damage(self._minority(), lambda folder: _flip_bits(folder, self._random))

    def _roll_back(self) -> None:
        nodes = self._minority()
        self._cluster.send(SIGSTOP, nodes)
        for folder in map(self._cluster.data, nodes):
            subprocess.run(["cp", "-a", folder, f"{folder}.old"], check=True)
        self._cluster.send(SIGCONT, nodes)
        time.sleep(3)

        def restore(folder: Path) -> None:
            shutil.rmtree(folder)
            Path(f"{folder}.old").rename(folder)

        self._damage(nodes, restore)

    def _damage(self, nodes: list[int], harm: Callable[[Path], None]) -> None:
        """Half of the time all nodes restart, so that none remembers what the disks forgot."""
        stopped = self._random.choice([nodes, self._cluster.nodes])
        self._fault.name += "" if stopped is nodes else ", all restarted"
        self._cluster.kill(stopped)
        for node in nodes:
            harm(self._cluster.data(node))
        self._cluster.start(stopped)
        self._damaged = nodes

    def _lose_minority(self) -> None:
        """Spares the nodes that were last damaged, so that the rest depends on their repair."""
        count = (len(self._cluster.nodes) - 1) // 2
        self._fault.lost = self._random.sample(self._others(self._damaged), count)
        self._fault.name += f" {sorted(self._fault.lost)}"
        self._cluster.kill(self._fault.lost)


def _flip_bits(folder: Path, chance: random.Random) -> None:
    """Flips a few bits in about half of the files, away from any zeros that pad their ends."""
    for path in sorted(path for path in folder.rglob("*") if path.is_file()):
        used = len(path.read_bytes().rstrip(b"\0"))
        if used and chance.random() < 0.5:
            with path.open("r+b") as file:
                for offset in chance.choices(range(used), k=3):
                    file.seek(offset)
                    byte = file.read(1)[0]
                    file.seek(offset)
                    file.write(bytes([byte ^ 1 << chance.randrange(8)]))


FAULTS: dict[str, Callable[[Nemesis], None]] = {
    "kill-one": Nemesis._kill_one,
    "kill-all": Nemesis._kill_all,
    "kill-during-recovery": Nemesis._kill_during_recovery,
    "pause": Nemesis._pause,
    "partition": Nemesis._partition,
    "partition-one-way": Nemesis._partition_one_way,
    "partition-partly": Nemesis._partition_partly,
    "full-disk": Nemesis._full_disk,
    "resize": Nemesis._resize,
    "wipe": Nemesis._wipe,
    "roll-back": Nemesis._roll_back,
    "corrupt": Nemesis._corrupt,
}
