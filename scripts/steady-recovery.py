#!/usr/bin/env python3
"""Measures what checkpoints cost under steady input, and then times a recovery, on nodes of this machine.

    scripts/steady-recovery.py --scale 0.1 --shape identity

`bench` feeds the cluster and checks every answer. After `--epochs`, the script waits until nearly as many epochs are
unsaved as ever were, and freezes the largest minority, the leader among them. `--kill-one` kills one follower
instead. With `--returns` the lost nodes are started again once the cluster has recovered, and take their workers back.
TIDEWATER names a built program.
"""

import argparse
import json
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

# The epochs that are left for finding the worst moment, and then for the recovery.
WAITING_EPOCHS, RECOVERY_EPOCHS = 30, 30
RETURN_EPOCHS = 45


def sent_megabytes(cluster: Any) -> float:
    """What all nodes have sent of checkpoints."""
    metrics = "".join(cluster.request(node, "GET", "/metrics")[1] for node in cluster.processes)
    return sum(map(int, re.findall(r'^tidewater_peer_sent_bytes_total\{lane="bulk"\} (\d+)', metrics, re.M))) / 1e6


def members(cluster: Any) -> int:
    """How many nodes have workers."""
    status = json.loads(cluster.request(0, "GET", "/v1/status", timeout=30)[1])
    return sum(len(generation["nodes"]) for generation in status["generations"])


def follow(cluster: Any, epochs: int) -> tuple[int, int]:
    """Reports on the checkpoints until the worst moment. Returns the open epoch and the leader."""
    unsaved: dict[int, int] = {}
    sizes, sent_for_load = [], 0.0
    while True:
        time.sleep(0.1)
        status = json.loads(cluster.request(0, "GET", "/v1/status", timeout=30)[1])
        if not status.get("checkpoint"):
            continue
        epoch, sent_for_load = status["open_epoch"], sent_for_load or sent_megabytes(cluster)
        unsaved[epoch] = max(unsaved.get(epoch, 0), count := epoch - 1 - status["checkpoint"]["epoch"])
        sizes.append(status["checkpoint"]["bytes"] / 1e6)
        is_worst = count >= harness.quantile(list(unsaved.values()), 0.9)
        if epoch >= epochs + WAITING_EPOCHS or (epoch >= epochs and is_worst):
            break
    print(f"unsaved epochs: median {harness.quantile(list(unsaved.values()), 0.5)}, most {max(unsaved.values())}")
    print(f"checkpoint: {sizes[0]:.0f} MB at first, {max(sizes):.0f} at most, {sizes[-1]:.0f} now")
    print(f"sent for checkpoints: {(sent_megabytes(cluster) - sent_for_load) / epoch:.1f} MB an epoch")
    print(f"peak memory: {cluster.peak_mib()} MiB; freezing in epoch {epoch}, with {count} unsaved")
    return epoch, status["leader"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=7)
    parser.add_argument("--replicas", default="1")
    parser.add_argument("--scale", default="0.04")
    parser.add_argument("--shape", default="payments")
    parser.add_argument("--epochs", type=int, default=60)
    parser.add_argument("--kill-one", action="store_true")
    parser.add_argument("--returns", action="store_true")
    flags = parser.parse_args()
    with harness.Cluster(flags.nodes, "--replicas", flags.replicas) as cluster:
        epochs = str(flags.epochs + WAITING_EPOCHS + RECOVERY_EPOCHS + RETURN_EPOCHS * flags.returns)
        recipe = ["--scale", flags.scale, "--shape", flags.shape, "--epochs", epochs]
        command = [cluster.binary, "bench", "--to", cluster.addresses, "--json", *recipe]
        record = cluster.folder / "bench.jsonl"
        with record.open("w") as out:
            bench = subprocess.Popen(command, stdout=out)
        try:
            fault, leader = follow(cluster, flags.epochs)
            nodes = sorted(cluster.processes, key=lambda node: node != leader)
            lost = nodes[-1:] if flags.kill_one else nodes[: (flags.nodes - 1) // 2]
            for node in lost:
                cluster.processes[node].send_signal(signal.SIGKILL if flags.kill_one else signal.SIGSTOP)
            if flags.returns:
                time.sleep(RECOVERY_EPOCHS)
                for node in lost:
                    cluster.kill(node)
                    cluster.start(node)
            bench.wait()
            if flags.returns and members(cluster) < flags.nodes:
                harness.cannot_tell("the lost nodes were not taken back in time")
        finally:
            bench.kill()
        took = [line["latency_ms"] for line in harness.json_lines(record.read_text()) if "latency_ms" in line]
    before = ", ".join(f"{harness.quantile(took[1 : fault - 1], share):.0f}" for share in (0.5, 0.9, 0.999))
    late = sum(millis > 1000 for millis in took[fault - 1 :])
    print(f"latency before the fault, median, p90 and worst: {before} ms; {late} later epochs took over 1 s")
    if flags.returns:
        print(f"worst latency during the return: {max(took[fault + RECOVERY_EPOCHS :]):.0f} ms")
    harness.verdict(bench.returncode == 0, f"stalled for {max(took[fault - 1 :]) / 1e3:.1f} s")


if __name__ == "__main__":
    main()
