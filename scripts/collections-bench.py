#!/usr/bin/env python3
"""Compares collections with differential-dataflow on many machines. Run it on all of them at once:

    cargo build --release --features machines --manifest-path experiments/beside-differential/Cargo.toml
    scripts/collections-bench.py --hosts "$HOSTS" --index I --data DIR --out DIR

The machines of `--hosts` run each job on Tidewater and then on timely. One more, with the next index, feeds Tidewater.
Machine 0 compares the digests of every epoch that both systems ran, and prints the figures. If a cluster does not form,
or a run fails or takes too long, every machine stops with an error. Linux only.

Timely has no TLS, so neither has Tidewater here. Use a network that you trust.
"""

import argparse
import importlib
import itertools
import json
import math
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

machine = importlib.import_module("machine-bench")


def wait_for(what: str, seconds: float, find: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + seconds
    while not (found := find()):
        if time.monotonic() > deadline:
            sys.exit(f"error: no {what} after {seconds:.0f} s")
        time.sleep(1)
    return found


def time_epochs(options: argparse.Namespace, job: str, role: str, *more: int) -> tuple[list[float], list[str]]:
    """Runs the producer or one of timely's processes. Returns the time and digest of each epoch that it reports."""
    numbers = [options.edges // 2, options.changes, options.seconds, *more]
    record = options.out / f"{job}-{role}-{options.index}.txt"
    with open(record, "w") as file:
        words = [options.program, role, ",".join(options.hosts), *map(str, numbers)]
        subprocess.run(words, stdout=file, timeout=options.timeout, check=True)
    # Timely also prints its attempts to connect there.
    lines = re.findall(r"^([0-9.]+) ([0-9a-f]{16})$", record.read_text(), re.M)
    return [float(ms) for ms, _ in lines], [digest for _, digest in lines]


def summary(times: list[float]) -> str:
    epochs = sorted(times[1:])
    p50, p99, worst = (epochs[math.ceil(len(epochs) * share) - 1] for share in (0.5, 0.99, 1))
    return f"load {times[0] / 1000:.1f} s; {len(epochs)} epochs: p50 {p50:.0f}, p99 {p99:.0f}, worst {worst:.0f} ms"


def feed(options: argparse.Namespace, job: str) -> None:
    """Leaves its figures in a bookmark, which also tells the nodes to stop."""
    patience = options.forming_timeout + (0 if job == options.jobs[0] else options.timeout)
    wait_for("cluster", patience, lambda: (machine.get(options, "/v1/status", index=0) or {}).get("job") == job)
    figures = summary(time_epochs(options, job, "feed")[0])
    print(f"{job} on Tidewater: {figures}", flush=True)
    query = urllib.parse.urlencode({"name": "figures", "version": 1, "value": figures})
    urllib.request.urlopen(f"http://{options.hosts[0]}:{machine.PORT}/v1/bookmarks?{query}", b"", timeout=20)


def announced_digests(options: argparse.Namespace) -> list[str]:
    count = wait_for("status", 10, lambda: machine.get(options, "/v1/status"))["announced_epoch"] + 1

    def read(lines: Iterable[bytes]) -> list[str]:
        digests = (json.loads(line[5:])["digest"] for line in lines if line.startswith(b"data:"))
        return list(itertools.islice(digests, count))

    return machine.get(options, "/v1/announcements?from=0", read) or []


def run_tidewater(options: argparse.Namespace, job: str) -> tuple[str, list[str]]:
    """Every machine writes the same cluster.toml for itself. Returns the producer's figures, and the digests."""
    shape = ["--workers", str(options.threads * len(options.hosts)), "--replicas", "1", "--epoch-every", "manual"]
    init = [options.program, "init", options.cluster, "--hosts", ",".join(options.hosts), "--insecure", "--name", job]
    subprocess.run([*init, *shape], stdout=subprocess.DEVNULL, check=True)
    own = argparse.Namespace(**vars(options) | {"data": options.data / "node", "out": options.out / job})
    own.out.mkdir(exist_ok=True)
    with machine.running_node(own) as node:
        if options.index == 0:
            form = [options.program, "form", options.cluster]
            subprocess.run(form, stdout=subprocess.DEVNULL, timeout=options.forming_timeout, check=True)
        machine.await_formation(own, node, "cluster")

        def bookmarks() -> Any:
            if node.poll() is not None:
                sys.exit(f"error: node {options.index} has stopped; see its log in {own.out}")
            return (machine.get(options, "/v1/bookmarks") or {}).get("bookmarks")

        figures = wait_for("word from the producer", options.timeout + 5, bookmarks)[0]["value"]
        state = machine.usage(node) | {name: machine.get(options, f"/v1/{name}") for name in ["status", "timings"]}
        (own.out / f"node-{options.index}.json").write_text(json.dumps(state))
        digests = announced_digests(options) if options.index == 0 else []
        # The others need a majority until they have read the bookmark too.
        time.sleep(4)
    return figures, digests


def serve(options: argparse.Namespace, job: str) -> None:
    figures, ours = run_tidewater(options, job)
    times, theirs = time_epochs(options, job, "timely", options.index, options.threads)
    if options.index == 0:
        print(f"{job} on Tidewater: {figures}\n{job} on timely: {summary(times)}")
        shared = min(len(ours), len(theirs))
        if shared < 2 or ours[:shared] != theirs[:shared]:
            sys.exit(f"error: the digests of the first {shared} epochs do not agree")
        print(f"{job}: the digests of the first {shared} epochs agree", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", required=True, type=lambda text: text.split(","), help="all but the feeder")
    parser.add_argument("--index", required=True, type=int, help="this machine's number, from 0")
    parser.add_argument("--data", required=True, type=Path, help="a folder that is deleted")
    parser.add_argument("--out", required=True, type=Path)
    parser.add_argument("--jobs", type=lambda text: text.split(","), default="components,distances")
    parser.add_argument("--edges", type=int, default=50_000_000)
    parser.add_argument("--changes", type=int, default=10_000, help="in each epoch")
    parser.add_argument("--seconds", type=int, default=35, help="for each run's epochs, of which there are up to 1,000")
    parser.add_argument("--threads", type=int, default=4, help="workers on each machine")
    parser.add_argument("--timeout", type=float, default=110, help="seconds for each system's run of each job")
    parser.add_argument("--forming-timeout", type=float, default=45, help="seconds that a node waits for its cluster")
    parser.add_argument("--program", default="experiments/beside-differential/target/release/on-machines")
    options = parser.parse_args()
    options.cluster = options.data / "cluster"
    options.out.mkdir(parents=True, exist_ok=True)
    try:
        for job in options.jobs:
            os.environ["JOB"] = job
            shutil.rmtree(options.data, ignore_errors=True)
            (serve if options.index < len(options.hosts) else feed)(options, job)
    except subprocess.SubprocessError as error:
        sys.exit(f"error: {error}")
    finally:
        shutil.rmtree(options.data, ignore_errors=True)


if __name__ == "__main__":
    main()
