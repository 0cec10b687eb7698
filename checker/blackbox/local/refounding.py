"""Every initial node is removed, and then started again with an empty folder.

None of them may acknowledge a batch, whatever its configuration and whoever can reach it.
The usual clients cannot follow a cluster to all new addresses, so this has a small one of its own.
"""

import json
import shutil
import time
from collections.abc import Iterator
from pathlib import Path

from ..clients.connection import Caller, Request
from ..clients.session import wait_until
from ..record import Exchange, Recorder
from .cluster import Cluster

#: Several times as long as a cluster takes to form.
_TEMPTED_FOR = 8
#: Long enough for anyone who dials a dead address to have backed off all the way.
_LONG_ABSENCE = 40


class Refounding:
    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self._cluster, self._folder = cluster, folder
        self._originals, self._first = cluster.nodes, cluster.configurations()
        self._caller = Caller(cluster.target, Recorder(folder / "record.jsonl"), timeout=1)
        self._heirs: list[int] = []

    def violations(self) -> Iterator[str]:
        """Each step takes away one more of the things that tell an original of its past."""
        cluster, originals = self._cluster, self._originals
        cluster.start(originals)
        cluster.form()
        if not wait_until(lambda: self._acknowledges(originals)):
            raise SystemExit("error: the cluster did not form; read its nodes' logs")
        cluster_id = self._put(originals[0]).cluster
        self._heirs = cluster.add_guests(len(originals), lambda: None)
        newer = cluster.configurations()
        cluster.dismiss(originals)
        final = dict.fromkeys(originals, (self._folder / "cluster.toml").read_text())
        yield from self._must_stop("once removed")
        self._cut_off()
        yield from self._tempt("with a newer cluster.toml", newer)
        yield from self._tempt("with nothing to warn them", self._first)
        cluster.network.heal()
        for absence in (0, 0, 3, _LONG_ABSENCE):
            time.sleep(absence)
            yield from self._tempt(f"within reach after {absence} s", self._first)
        yield from self._tempt("with a cluster.toml that has them removed", final, stop=True)
        if not wait_until(lambda: self._put(self._heirs[0]).cluster == cluster_id):
            yield "the first cluster no longer answers"
        if (ring := self._ring_of_2()) != "1":
            yield f"the first cluster lost the originals' batch: account 2 is in ring {ring}"

    def _tempt(self, how: str, configurations: dict[int, str], stop: bool = False) -> Iterator[str]:
        self._start_empty(configurations)
        if wait_until(lambda: self._acknowledges(self._originals), _TEMPTED_FOR):
            yield f"the originals formed a second cluster {how}"
        if stop:
            yield from self._must_stop(how)
        else:
            self._cluster.discard(self._originals)

    def _start_empty(self, configurations: dict[int, str]) -> None:
        for node in self._originals:
            shutil.rmtree(self._cluster.data(node), ignore_errors=True)
            self._cluster.configuration(node).write_text(configurations[node])
        self._cluster.start(self._originals)

    def _must_stop(self, when: str) -> Iterator[str]:
        for node in self._originals:
            if self._cluster.await_exit(node) is None:
                yield f"original {node} did not stop {when}"

    def _cut_off(self) -> None:
        self._cluster.network.cut(self._originals, self._heirs)
        self._cluster.network.cut(self._heirs, self._originals)

    def _acknowledges(self, nodes: list[int]) -> bool:
        return any(self._put(node).status == 200 for node in nodes)

    def _put(self, node: int) -> Exchange:
        """The heirs are never sent the link 1-2, so they can have it only from the originals."""
        row, sequence = (b"3,4,1", 1) if node in self._heirs else (b"1,2,1", 0)
        path, body = f"/v1/inputs/links/batches/tempter/{sequence}", b"from,to,delta\n" + row
        headers = {"Content-Type": "text/csv"}
        return self._caller.call(node, Request("put", {}, "PUT", path, body, "write", 0, headers))

    def _ring_of_2(self) -> str | None:
        """Epochs close on the timer, so the latest has long held the originals' batch."""
        reply = self._cluster.target.probe(self._heirs[0], "/v1/accounts/2")
        return json.loads(reply)["ring"] if reply else None
