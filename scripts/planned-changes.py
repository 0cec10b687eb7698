#!/usr/bin/env python3
"""Times the slowest epoch while a cluster grows, shrinks or loses nodes, on nodes of this machine.

    scripts/planned-changes.py --scale 0.1
    scripts/planned-changes.py --scale 0.1 --replicas 2 --changes rolling_restart kill_the_leader
    scripts/planned-changes.py --scale 0.1 --changes kill_in_the_load freeze_three thaw

`bench` feeds the cluster an epoch a second, and checks every answer. TIDEWATER names a built program.
"""

import argparse
import re
import signal
import subprocess
import sys
import time
from importlib import import_module
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "reproductions"))
harness = import_module("harness")

NODES, ADDED = 7, range(7, 10)
SETTLING_SECONDS = 3
FROZEN: dict[int, Any] = {}


def status(cluster: Any) -> Any:
    return cluster.insist("GET", "/v1/status")


def await_members(cluster: Any, count: int) -> None:
    def has_them() -> bool:
        return sum(len(generation["nodes"]) for generation in status(cluster)["generations"]) == count

    if harness.within(120, has_them) is None:
        harness.cannot_tell(f"the job never ran on {count} nodes")


def grow(cluster: Any) -> None:
    hosts = [f"127.0.0.1:{cluster.port + 2 * node}" for node in ADDED]
    harness.run(cluster.binary, "add-node", cluster.folder / "c", *hosts, "--no-wait")
    for node in ADDED:
        cluster.start(node)
    harness.run(cluster.binary, "add-node", cluster.folder / "c", *hosts)
    await_members(cluster, NODES + len(ADDED))


def shrink(cluster: Any) -> None:
    harness.run(cluster.binary, "remove-node", cluster.folder / "c", *ADDED)
    await_members(cluster, NODES)
    for node in ADDED:
        cluster.kill(node)


def kill_a_follower(cluster: Any) -> None:
    cluster.kill((status(cluster)["leader"] + 1) % NODES)
    await_members(cluster, NODES - 1)


def freeze_three(cluster: Any) -> None:
    leader = status(cluster)["leader"]
    for node in ((leader + turn) % NODES for turn in range(3)):
        FROZEN[node] = cluster.processes.pop(node)
        FROZEN[node].send_signal(signal.SIGSTOP)
    await_members(cluster, NODES - 3)


def wake(cluster: Any) -> None:
    while FROZEN:
        node, cluster.processes[node] = FROZEN.popitem()
        cluster.processes[node].send_signal(signal.SIGCONT)


def thaw(cluster: Any) -> None:
    wake(cluster)
    await_members(cluster, NODES)


def kill_in_the_load(cluster: Any) -> None:
    """Restarts a follower once the load has been computed, and is being saved. It must come first."""

    def is_saving() -> bool:
        metrics = cluster.request(0, "GET", "/metrics")[1]
        return bool(re.search(r"^tidewater_bulk_sync_seconds_count \d\d", metrics, re.M))

    before = harness.within(600, is_saving)
    if before is None or status(cluster)["checkpoint"]:
        harness.cannot_tell("the load's checkpoint was not caught half saved")
    cluster.kill(node := (status(cluster)["leader"] + 1) % NODES)
    cluster.start(node)
    after = harness.within(600, lambda: status(cluster)["checkpoint"])
    if after is None:
        harness.verdict(False, "the load was never saved")
    print(f"kill_in_the_load: {before:.1f} s until the kill, and {after:.1f} s after it")


def await_readiness(cluster: Any) -> None:
    def are_all_ready() -> bool:
        return all(cluster.request(node, "GET", "/readyz")[0] == 200 for node in cluster.processes)

    if harness.within(120, are_all_ready) is None:
        harness.verdict(False, "a node did not become ready")


def rolling_restart(cluster: Any) -> None:
    for node in range(NODES):
        cluster.processes[node].terminate()
        cluster.processes[node].wait()
        cluster.start(node)
        await_readiness(cluster)


def kill_the_leader(cluster: Any) -> None:
    cluster.kill(leader := status(cluster)["leader"])
    time.sleep(4)
    cluster.start(leader)
    await_readiness(cluster)


def crash_loop(cluster: Any) -> None:
    """Kills and restarts another node every 5 s, for two minutes."""
    for turn in range(24):
        cluster.kill(turn % NODES)
        cluster.start(turn % NODES)
        time.sleep(5)


USUAL = [grow, shrink, kill_a_follower]
OTHERS = [freeze_three, thaw, rolling_restart, kill_the_leader, crash_loop, kill_in_the_load]
CHANGES = {it.__name__: it for it in USUAL + OTHERS}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scale", default="0.04")
    parser.add_argument("--shape", default="payments")
    parser.add_argument("--epochs", type=int, default=90)
    parser.add_argument("--replicas", default="1")
    parser.add_argument("--changes", nargs="+", choices=CHANGES, default=[it.__name__ for it in USUAL])
    flags = parser.parse_args()
    spans = {}
    with harness.Cluster(NODES, "--replicas", flags.replicas) as cluster:
        recipe = ["--scale", flags.scale, "--shape", flags.shape, "--epochs", str(flags.epochs)]
        record = cluster.folder / "bench.jsonl"
        with record.open("w") as out:
            command = [cluster.binary, "bench", "--to", cluster.addresses, "--json", *recipe]
            bench = subprocess.Popen(command, stdout=out)
        try:
            if flags.changes[0] == kill_in_the_load.__name__:
                CHANGES[flags.changes.pop(0)](cluster)
                await_members(cluster, NODES)
            while status(cluster)["open_epoch"] < 6 and bench.poll() is None:
                time.sleep(0.5)
            for change in (CHANGES[name] for name in flags.changes):
                first = status(cluster)["open_epoch"]
                change(cluster)
                harness.within(120, lambda: (now := status(cluster))["open_epoch"] == now["announced_epoch"] + 1)
                time.sleep(SETTLING_SECONDS)
                spans[change.__name__] = (first, status(cluster)["open_epoch"])
            bench.wait()
        finally:
            bench.kill()
            wake(cluster)
        took = [line["latency_ms"] for line in harness.json_lines(record.read_text()) if "latency_ms" in line]
    for name, (first, end) in spans.items():
        if end >= len(took):
            harness.cannot_tell(f"the input ended before `{name}` did; give more --epochs")
        span = took[first - 1 : end]
        late = sum(millis > 500 for millis in span)
        print(f"{name}: the slowest of {len(span)} epochs took {max(span):.0f} ms, and {late} took over 500")
    harness.verdict(bench.returncode == 0, f"the median epoch took {harness.quantile(took, 0.5):.0f} ms")


if __name__ == "__main__":
    main()
