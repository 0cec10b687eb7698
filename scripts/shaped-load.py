#!/usr/bin/env python3
"""Loads a graph into node processes that share one slow network or a few cores, and prints what that cost.

    scripts/shaped-load.py --nodes 9 --mbit 400 -- --scale 0.01 --epochs 5
    taskset -c 0-6 scripts/shaped-load.py --nodes 128 --replicas 2 --producers 4 -- --scale 0.02 --epochs 3

With `--mbit`, it runs in a network namespace of its own, whose loopback carries that much for all nodes and producers
together. The answers are checked at the end. Linux only.
"""

import argparse
import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path


def metrics(port):
    """One node's metrics by name, or none if it does not answer."""
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=10) as reply:
            lines = reply.read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rpartition(" ") for line in lines if line.startswith("tidewater_"))
    return {name.removeprefix("tidewater_"): float(value) for name, _, value in pairs}


def peak_bytes(process):
    found = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
    return int(found[1]) * 1024 if found else 0


def summary(options, nodes):
    pages = [collections.defaultdict(float, metrics(options.port + node)) for node in range(options.nodes)]
    total = lambda name: sum(page[name] for page in pages)
    most = lambda name: int(max(page[name] for page in pages))
    lanes = ("control", "dataflow", "payload", "bulk")
    peaks = [peak_bytes(node) for node in nodes if node.poll() is None]
    return {
        "rows": int(total("acknowledged_rows_total")),
        "announced": most("announced_epochs"),
        "sent_mb": {lane: round(total(f'peer_sent_bytes_total{{lane="{lane}"}}') / 1e6) for lane in lanes},
        "term": most("ledger_term"),
        "generations": most("generations_total"),
        "lost_connections": int(total("peer_disconnections_total")),
        "repaired": int(total("repaired_fragments_total")),
        "largest_node_mib": max(peaks) >> 20,
        "all_nodes_mib": sum(peaks) >> 20,
    }


def run(options, folder, started):
    def start(*words, **streams):
        started.append(subprocess.Popen([options.program, *map(str, words)], **streams))
        return started[-1]

    shape = ["--nodes", options.nodes, "--workers", options.workers or 2 * options.nodes, "--replicas", options.replicas]
    start("init", folder, *shape, "--port", options.port, "--epoch-every", "manual", stdout=subprocess.DEVNULL).wait()
    config, nodes = folder / "cluster.toml", []
    for node in range(options.nodes):
        log = open((options.logs or folder) / f"node-{node}.log", "w")
        nodes.append(start("node", "--config", config, "--id", node, "--data", folder / str(node), stderr=log))
    start("form", folder, stdout=subprocess.DEVNULL).wait()
    while not all(metrics(options.port + node).get("serving") for node in range(options.nodes)):
        time.sleep(0.5)

    addresses = ",".join(f"127.0.0.1:{options.port + node}" for node in range(options.nodes))
    records = [folder / f"part-{part}.jsonl" for part in range(options.producers)]
    bench, began, producers = ["bench", "--to", addresses, "--no-check", "--json", *options.bench], time.monotonic(), []
    for part, record in enumerate(records):
        producers.append(start(*bench, "--part", f"{part}/{options.producers}", stdout=open(record, "w")))
    is_running = lambda: any(it.poll() is None for it in producers) and time.monotonic() < began + options.timeout
    while is_running():
        report_at = time.monotonic() + options.every
        while is_running() and time.monotonic() < report_at:
            time.sleep(0.1)
        print(json.dumps({"seconds": round(time.monotonic() - began, 1), **summary(options, nodes)}), flush=True)
    if any(producer.poll() != 0 for producer in producers):
        sys.exit("the load did not finish")
    print(*records[0].read_text().splitlines()[-1:], flush=True)
    sys.exit(start("check", *records, stdout=subprocess.DEVNULL).wait())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bench", nargs="*", help="flags for `bench`, after `--`")
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--workers", type=int, help="by default, two for each node")
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--producers", type=int, default=1)
    parser.add_argument("--mbit", type=int, help="the speed of the shared network; by default it has no limit")
    parser.add_argument("--port", type=int, default=12000)
    parser.add_argument("--every", type=float, default=10, help="seconds between reports")
    parser.add_argument("--timeout", type=float, default=300, help="seconds")
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the nodes' logs")
    parser.add_argument("--program", default="target/release/tidewater")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.mbit and not options.in_namespace:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.argv[0], "--in-namespace", *sys.argv[1:]])
    if options.mbit:
        subprocess.run("ip link set lo up".split(), check=True)
        subprocess.run(f"tc qdisc add dev lo root tbf rate {options.mbit}mbit burst 256k latency 50ms".split(), check=True)
    # Huge pages triple a small node's memory.
    os.environ["MIMALLOC_ALLOW_THP"] = "0"
    with tempfile.TemporaryDirectory() as folder:
        started = []
        try:
            run(options, Path(folder), started)
        finally:
            for process in started:
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
