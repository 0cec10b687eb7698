"""A rolling upgrade under load, between two programs whose disk and wire formats differ.

The old one is the program as it ships. The new one is the tests' own build, which alone has the made-up next
format of `crates/ledger/src/rehearsal.rs`. If `TIDEWATER_RELEASED` names a release, that is upgraded instead.
"""

import itertools
import json
import os
import shutil
import subprocess
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path

import pytest
import urllib3
from cluster import PROGRAM, Cluster, eventually

OLD = SHIPPED = [os.environ.get("TIDEWATER_SHIPPED", "target/release/tidewater")]
NEW = ["env", "TIDEWATER_NEXT_FORMAT=1", PROGRAM]
if "TIDEWATER_RELEASED" in os.environ:
    OLD, NEW = [os.environ["TIDEWATER_RELEASED"]], [PROGRAM]
NODES = 4
#: Each batch makes one ring of so many accounts, whose first is flagged.
RING = 500


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster", "200ms", nodes=NODES, more_flags=["--replicas", "2"])
    yield cluster
    cluster.stop()


def start(cluster, node, program, **options):
    flags = ["--config", cluster.folder / "cluster.toml", "--data", cluster.folder / f"data-{node}"]
    cluster.processes[node] = subprocess.Popen([*program, "node", "--id", str(node), *flags], **options)
    return cluster.processes[node]


def stop(cluster, node):
    cluster.processes[node].terminate()
    assert cluster.processes[node].wait(60) == 0


def is_ready(address):
    try:
        return urllib3.request("GET", f"http://{address}/readyz", retries=False).status == 200
    except urllib3.exceptions.HTTPError:
        return False


def await_readiness(cluster):
    eventually(lambda: all(map(is_ready, cluster.addresses)))


def format_after(old_format: int) -> int:
    """A release may be several formats behind."""
    if "TIDEWATER_RELEASED" not in os.environ:
        return old_format + 1
    return max(int(it.name) for it in (Path(__file__).parents[1] / "crates/ledger/pins").glob("[0-9]*"))


def formats(cluster):
    owners = [(cluster.folder / f"data-{node}/owner").read_text() for node in range(NODES)]
    return {int(line.split()[1]) for owner in owners for line in owner.splitlines() if line.startswith("format")}


def produce(cluster, done, first):
    """Returns the epoch in which each ring's links were acknowledged."""
    client, sent = cluster.client(), {}
    for ring in itertools.count(first, RING):
        if done.wait(0.05):
            return sent
        client.send([(ring, True)], input="flags")
        sent[ring] = client.send([(ring, ring + it, 1) for it in range(1, RING)])


def time_announcements(cluster, done):
    """Returns the longest that an epoch took to be announced, counted from the close of the one before."""
    announcements = cluster.client().announcements(cluster.client().status()["open_epoch"])
    delays = []
    for before, _ in itertools.pairwise(announcements):
        delays.append((datetime.now(timezone.utc) - before.closed_at).total_seconds())
        if done.is_set():
            return max(delays)


def read_feed(cluster, done):
    """Reads the job's own feed of every epoch, which only the build that announced it can give."""
    client, changed = cluster.client(), {}
    for announcement in client.announcements(0):
        changed[announcement.epoch] = {it for row in client.changes(announcement.epoch) for it in row.values()}
        if done.is_set():
            return changed


def test_a_rolling_upgrade_to_another_format_loses_nothing_and_delays_no_epoch_past_2_s(cluster):
    for node in range(NODES):
        start(cluster, node, OLD)
    cluster.form()
    await_readiness(cluster)
    client, done = cluster.client(), threading.Event()
    (old_format,) = formats(cluster)
    # The new build then has a checkpoint to restore, and its trial begins after epoch 0.
    eventually(lambda: client.status()["checkpoint"])
    with ThreadPoolExecutor() as pool:
        producers = [pool.submit(produce, cluster, done, first) for first in (10**9, 2 * 10**9)]
        delay, feed = pool.submit(time_announcements, cluster, done), pool.submit(read_feed, cluster, done)
        try:
            reply = json.loads(subprocess.check_output([*NEW, "upgrade", "--rolling", "--json", cluster.folder]))
            for node in reply["rollout"]["nodes_to_restart"]:
                assert formats(cluster) == {old_format}
                stop(cluster, node)
                start(cluster, node, NEW)
                await_readiness(cluster)
            eventually(lambda: formats(cluster) == {format_after(old_format)})
            client.wait_for(client.status()["open_epoch"] + 5)
        finally:
            done.set()
    sent = producers[0].result() | producers[1].result()
    print(f"{len(sent) * RING} changes; the longest delay was {delay.result():.2f} s")
    status = client.status()
    assert (status["build"], status["rollout"]) == (reply["build"], None)
    assert delay.result() < 2

    last = client.wait_for(status["open_epoch"]).epoch
    assert sum(it.changes for it in itertools.islice(client.announcements(0), last + 1)) == len(sent) * RING
    assert set(client.lookup(sent, last)["size"].to_pylist()) == {RING}
    assert max(feed.result()) > status["job_since"] > 20
    assert all(str(ring) in feed.result()[epoch] for ring, epoch in sent.items() if epoch <= max(feed.result()))
    alerts = itertools.islice(client.alerts(0), last + 1)
    alerted = [(row["ring"], it.epoch) for it in alerts for row in it.rings.to_pylist() if row["size"] == RING]
    assert sorted(alerted) == sorted(sent.items())

    # The old program refuses its upgraded folder. With an empty one, its peers tell it why it must stop.
    stop(cluster, 0)
    for why in (f"belongs to format {format_after(old_format)}", f"has been upgraded beyond format {old_format}"):
        assert why in start(cluster, 0, OLD, stderr=subprocess.PIPE, text=True).communicate(timeout=60)[1]
        shutil.rmtree(cluster.folder / "data-0")
    start(cluster, 0, NEW)
    await_readiness(cluster)


def refusal_of_a_rollout(cluster: Cluster) -> str:
    ended = subprocess.run(
        [*SHIPPED, "upgrade", "--rolling", "--keep-open", cluster.folder], capture_output=True, text=True
    )
    assert ended.returncode == 1 and cluster.client().status()["rollout"] is None
    return ended.stderr


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_rollout_is_refused_if_its_trial_needs_every_node(start_cluster: Callable[..., Cluster], nodes: int) -> None:
    assert "leave out --rolling" in refusal_of_a_rollout(start_cluster(nodes=nodes))


def test_a_rollout_is_refused_unless_half_of_a_majority_can_hold_the_state(
    start_cluster: Callable[..., Cluster], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TIDEWATER_MEMORY", "400MiB")
    cluster = start_cluster()
    client, accounts = cluster.client(), itertools.count()
    while (memory := client.status()["memory"])["needed_bytes"] < 0.65 * memory["limit_bytes"]:
        epoch = client.send([(next(accounts), next(accounts), 1) for _ in range(10_000)])
        client.close(epoch)
        client.wait_for(epoch)
    assert "raise their --memory" in refusal_of_a_rollout(cluster)


def test_the_current_builds_plain_upgrade_is_refused_during_a_rollout(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(nodes=1)
    rollout = {"build": "1", "equal_answers": True, "rolling": True}
    eventually(lambda: urllib3.request("POST", f"http://{cluster.addresses[0]}/v1/build", json=rollout).status == 200)
    ended = subprocess.run([PROGRAM, "upgrade", "--keep-open", cluster.folder], capture_output=True, text=True)
    assert ended.returncode == 1 and "`resume`" in ended.stderr
