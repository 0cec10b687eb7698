"""Inflicts faults one after another, records them, and lets the cluster mend in between."""

import json
import re
import time
from collections.abc import Callable

from ...clients.session import Session, wait_until
from ...record import Fault, Trouble, now
from ..cluster import Cluster

#: Longer than the documents say that any failure takes to be noticed.
HOLD = 5.5

Harm = Callable[["Nemesis"], None]


class Nemesis:
    """Never fails more than a minority of the disks: a damaged node is rebuilt before we go on."""

    def __init__(self, cluster: Cluster, session: Session) -> None:
        self.cluster, self._session = cluster, session
        self.random = session.random("faults")
        #: The nodes whose disks were last harmed.
        self.damaged: list[int] = []
        self.fault = Fault("", 0, 0)

    def run(self, faults: list[tuple[str, Harm]]) -> None:
        """Inflicts those faults in a random order, and then loses a minority for good."""
        order = self.random.sample(faults, len(faults))
        for name, inflict in [*order, ("lose-minority", _lose_minority)]:
            time.sleep(self.random.uniform(0.5, 1.5))
            self.fault = Fault(name, now(), 0)
            inflict(self)
            if not self._recover() or not self.await_repair():
                return

    def leave_unmended(self, next_step: str) -> None:
        """Ends the fault as things stand, so that the cluster must recover without our help."""
        self._recover()
        self.fault = Fault(next_step, now(), 0)

    def watch_until_on_time(self) -> None:
        """Ends the fault, and waits until epochs are on time, so that the record shows when."""
        self._recover()
        wait_until(self._session.is_on_time)
        time.sleep(HOLD)
        self.fault = Fault("  nothing more", now(), 0)

    def _recover(self) -> bool:
        self.fault.end = now()
        self._session.recorder.note(self.fault)
        return self._session.await_backlog()

    def await_repair(self) -> bool:
        def sound(node: int) -> bool:
            metrics = self.metrics(node)
            return metrics.get("ready") == 1 and metrics.get("missing_fragments") == 0

        for node in self.others(self.fault.lost):
            if not wait_until(lambda: sound(node)):
                self.complain(f"node {node} was not ready and rebuilt after a minute")
                return False
        return True

    def metrics(self, node: int) -> dict[str, float]:
        """Those without labels. Empty if the node does not answer."""
        text = self._session.target.probe(node, "/metrics") or ""
        return {name: float(n) for name, n in re.findall(r"(?m)^tidewater_(\w+) (\S+)$", text)}

    def complain(self, text: str) -> None:
        self._session.recorder.note(Trouble(now(), f"{self.fault.name}: {text}"))

    def victims(self, count: int, leader: float = 0.5) -> list[int]:
        """`leader` is how often we see to it that the leader is among them."""
        nodes = self.random.sample(self.cluster.nodes, len(self.cluster.nodes))
        if self.random.random() < leader:
            status = json.loads(self._session.target.probe(nodes[0], "/v1/status") or "{}")
            nodes.sort(key=lambda node: node != status.get("leader"))
        self.fault.name += f" {sorted(nodes[:count])}"
        return nodes[:count]

    def minority(self) -> list[int]:
        return self.victims(self.most_that_may_fail())

    def most_that_may_fail(self) -> int:
        return (len(self.cluster.nodes) - 1) // 2

    def others(self, nodes: list[int]) -> list[int]:
        return [node for node in self.cluster.nodes if node not in nodes]

    def undamaged_minority(self) -> list[int]:
        """Once these fail, the rest depends on the repair of the nodes that were last damaged."""
        return self.random.sample(self.others(self.damaged), self.most_that_may_fail())


def _lose_minority(nemesis: Nemesis) -> None:
    nemesis.fault.lost = nemesis.undamaged_minority()
    nemesis.fault.name += f" {sorted(nemesis.fault.lost)}"
    nemesis.cluster.kill(nemesis.fault.lost)
