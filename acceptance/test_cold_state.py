"""Texts of ids, alerts and history that have left a node's memory for its disk."""

import os
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from pathlib import Path

from cluster import eventually
from test_python_reads import announce, rows

NOON, HOUR = datetime(2020, 1, 1, 12, tzinfo=timezone.utc), timedelta(hours=1)
PAIRS = 20_000


def cold_bytes(pid: int) -> int:
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if os.readlink(descriptor).endswith("/cold (deleted)"):
                return descriptor.stat().st_size
    return 0


def test_what_is_on_the_disk_reads_the_same_and_outlasts_the_loss_of_every_nodes_file(start_cluster, monkeypatch):
    # Each node then keeps 2 MiB of cold state in memory, and the texts come to over 3 MiB for each.
    monkeypatch.setenv("TIDEWATER_MEMORY", "512MiB")
    cluster = start_cluster(more_flags=["--ids", "text"])
    client = cluster.client()
    pairs = [(f"a{it:0250}", f"b{it:0250}") for it in range(PAIRS)]
    client.send([(pair[0], True) for pair in pairs[::100]], input="flags")
    for epoch in range(10):
        client.send([(*pair, NOON + HOUR) for pair in pairs[epoch::10]], input="sightings")
        announce(client, epoch, at=NOON)
    eventually(lambda: any(cold_bytes(node.pid) > 0 for node in cluster.processes.values()))
    announce(client, 10, at=NOON + HOUR)

    def check() -> None:
        exported = rows(client.export("sightings", 9))
        assert sorted(tuple(sorted(row[:2])) for row in exported) == pairs
        left = next(client.alerts(10)).rings["left"].to_pylist()
        assert sorted(left) == sorted([it] for pair in pairs[::100] for it in pair)

    check()
    cluster.copy_disks()
    announce(client, 11, at=NOON + HOUR)
    check()
