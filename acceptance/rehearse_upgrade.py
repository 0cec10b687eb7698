"""Upgrades a running cluster of a released program as docs/upgrades.md says, while a producer sends to it.

It needs that program, which `build_last_release` builds. With `TIDEWATER_PROGRAM` naming today's:

    python acceptance/rehearse_upgrade.py RELEASED_PROGRAM
"""

import itertools
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cluster as launcher
from cluster import Cluster, eventually


def produce(cluster: Cluster, done: threading.Event, acknowledged_at: list[float]) -> None:
    """Adds one account to a chain with each batch."""
    client = cluster.client()
    while not done.is_set():
        client.send([(len(acknowledged_at), len(acknowledged_at) + 1, 1)])
        acknowledged_at.append(time.monotonic())


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def restart(cluster: Cluster, program: str) -> None:
    launcher.PROGRAM = program
    for node in range(3):
        cluster.start(node)


def await_refusal(cluster: Cluster) -> None:
    assert [process.wait(60) for process in cluster.processes.values()] == [1, 1, 1]


def rehearse(cluster: Cluster, released: str, today: str) -> None:
    restart(cluster, released)
    cluster.form()
    client, done = cluster.client(), threading.Event()
    times: list[float] = []
    with ThreadPoolExecutor() as pool:
        producer = pool.submit(produce, cluster, done, times)
        try:
            before = client.wait_for(150)  # It has a checkpoint by then.
            subprocess.run([today, "upgrade", cluster.folder], check=True)
            await_refusal(cluster)
            restart(cluster, today)
            sent = len(times)
            eventually(lambda: len(times) > sent + 100)
        finally:
            done.set()
        producer.result()
    last = client.wait_for(client.status()["open_epoch"]).epoch
    assert client.wait_for(150) == before
    assert client.ring(0, last).size == len(times) + 1
    assert sum(it.changes for it in itertools.islice(client.announcements(0), last + 1)) == len(times)

    cluster.stop()
    upgraded = contents(cluster.folder)
    restart(cluster, released)
    await_refusal(cluster)
    assert contents(cluster.folder) == upgraded
    pause = max(later - earlier for earlier, later in itertools.pairwise(times))
    print(f"All {len(times)} batches were applied once. The longest wait for one was {pause:.1f} s.")


def main() -> None:
    today, launcher.PROGRAM = launcher.PROGRAM, sys.argv[1]
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder) / "cluster", "100ms")
        try:
            rehearse(cluster, sys.argv[1], today)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
