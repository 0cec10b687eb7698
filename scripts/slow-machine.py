#!/usr/bin/env python3
"""Holds one node after another to a quarter of its time, and prints each spell's latencies.

    scripts/slow-machine.py
    scripts/slow-machine.py --seconds 20 --roles leader taker

The node is stopped for 75 ms of every 100, as a quota would stop it. `bench` feeds the cluster an
epoch a second, and checks every answer. TIDEWATER names a built program.
"""

import argparse
import re
import subprocess
import sys
import time
from importlib import import_module
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "reproductions"))
harness = import_module("harness")

ROLES = ["root", "leader", "taker", "member"]
CALM_EPOCHS = 10


def status(cluster: Any) -> Any:
    return cluster.insist("GET", "/v1/status")


def rows_taken(cluster: Any, node: int) -> float:
    metrics = cluster.request(node, "GET", "/metrics")[1]
    return sum(map(float, re.findall(r"acknowledged_rows_total (\d+)", metrics)))


def node_with(role: str, cluster: Any) -> Any:
    if role == "taker":
        before = [rows_taken(cluster, node) for node in range(cluster.size)]
        time.sleep(1)
        return max(range(cluster.size), key=lambda node: rows_taken(cluster, node) - before[node])
    now = status(cluster)
    members = now["generations"][0]["nodes"]
    return {"leader": now["leader"], "root": members[0], "member": members[-2]}[role]


def describe(took: list[float]) -> str:
    late = [place for place, millis in enumerate(took) if millis > 300]
    return f"median {harness.quantile(took, 0.5):.0f} ms, worst {max(took):.0f}, over 300: {late}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--scale", default="0.01")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--roles", nargs="+", choices=ROLES, default=ROLES)
    flags = parser.parse_args()
    epochs, spells = CALM_EPOCHS + len(flags.roles) * (flags.seconds + CALM_EPOCHS + 2), []
    with harness.Cluster(flags.nodes, "--replicas", 2, "--workers", 4 * flags.nodes) as cluster:
        record = cluster.folder / "bench.jsonl"
        with record.open("w") as out:
            recipe = ["--scale", flags.scale, "--epochs", str(epochs), "--json"]
            bench = subprocess.Popen([cluster.binary, "bench", "--to", cluster.addresses, *recipe], stdout=out)
        try:
            while status(cluster)["open_epoch"] < 2 and bench.poll() is None:
                time.sleep(0.5)
            for role in flags.roles:
                time.sleep(CALM_EPOCHS)
                node, first, began = node_with(role, cluster), status(cluster)["open_epoch"], time.monotonic()
                while time.monotonic() < began + flags.seconds:
                    cluster.pause(node, 0.075)
                    time.sleep(0.025)
                spells.append((f"The {role}, node {node}", first, status(cluster)["open_epoch"]))
            bench.wait()
        finally:
            bench.kill()
        took = [line["latency_ms"] for line in harness.json_lines(record.read_text()) if "latency_ms" in line]
        print(*re.findall(r"new generation (.*)", (cluster.folder / "0.log").read_text()), sep="\n")
    for name, first, end in spells:
        print(f"{name}: {describe(took[first:end])}. Afterwards: {describe(took[end : end + CALM_EPOCHS])}")
    harness.verdict(bench.returncode == 0, f"{len(took)} epochs were checked")


if __name__ == "__main__":
    main()
