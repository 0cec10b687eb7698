#!/usr/bin/env python3
"""Measures what a change and a loaded row cost a few pinned nodes, with their checkpoints, and checks every answer.

    scripts/cost.py target/release/tidewater --shape payments

By default two nodes of 4 cores hold scale 0.125, so each has what one of 16 machines has at scale 1. The load generator
takes the next 3 cores, and is not counted. The first 15 epochs are left out, since they overlap the load's checkpoint.
The program may be of an older release. Linux only.
"""

import argparse
import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

SKIPPED_EPOCHS = 15
FEEDER_CORES = 3


@dataclass
class Reading:
    """What all the nodes have used so far, and how many changes they have been sent."""

    changes: int
    seconds: float
    cpu_seconds: float
    written_bytes: int
    peak_bytes: int


def read(nodes: list[subprocess.Popen[str]], changes: int) -> Reading:
    def total(file: str, name: str) -> int:
        texts = (Path(f"/proc/{node.pid}/{file}").read_text() for node in nodes)
        return sum(int(number) for text in texts for number in re.findall(rf"^{name}:\s*(\d+)", text, re.M))

    stats = (Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in nodes)
    cpu = sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")
    return Reading(changes, time.monotonic(), cpu, total("io", "write_bytes"), total("status", "VmHWM") << 10)


@contextlib.contextmanager
def pinned(first_core: int, cores: int, words: list[object], log: Path) -> Iterator[subprocess.Popen[str]]:
    command = ["taskset", "-c", f"{first_core}-{first_core + cores - 1}", *map(str, words)]
    with log.open("a") as errors, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, text=True) as child:
        try:
            yield child
        finally:
            child.kill()


def run(options: argparse.Namespace, folder: Path) -> list[Reading]:
    """Returns a reading from before the load and one from each epoch. Leaves the benchmark's record in `folder`."""
    program, cluster, log = options.program, folder / "cluster", folder / "log"
    port = 12000 + 100 * options.first_core
    layout = [f"--nodes={options.nodes}", f"--workers={options.nodes * options.cores}", f"--port={port}"]
    subprocess.check_output([program, "init", cluster, *layout, "--epoch-every=manual", "--replicas=1"])
    with contextlib.ExitStack() as running:
        nodes = []
        for index in range(options.nodes):
            words = [program, "node", "--config", cluster / "cluster.toml", "--id", index]
            words += ["--data", folder / f"data-{index}", "--threads", options.cores, f"--memory={options.memory}"]
            first_core = options.first_core + index * options.cores
            nodes.append(running.enter_context(pinned(first_core, options.cores, words, log)))
        subprocess.check_output([program, "form", cluster])
        readings = [read(nodes, 0)]
        words = [program, "bench", "--json", "--no-check", f"--shape={options.shape}", f"--scale={options.scale}"]
        words += [f"--epochs={options.epochs}", "--to", ",".join(f"127.0.0.1:{port + i}" for i in range(len(nodes)))]
        bench = running.enter_context(pinned(options.first_core + len(nodes) * options.cores, FEEDER_CORES, words, log))
        with (folder / "record").open("w") as record:
            for line in bench.stdout or []:
                record.write(line)
                if "digest" in (epoch := json.loads(line)):
                    readings.append(read(nodes, readings[-1].changes + epoch["changes"]))
        if bench.wait():
            sys.exit(log.read_text()[-1000:])
    return readings


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--shape", default="payments")
    parser.add_argument("--scale", type=float, default=0.125)
    parser.add_argument("--epochs", type=int, default=75)
    parser.add_argument("--nodes", type=int, default=2)
    parser.add_argument("--cores", type=int, default=4, help="of each node")
    parser.add_argument("--memory", default="16GiB", help="the budget of each node")
    parser.add_argument("--first-core", type=int, default=0, help="so that several runs can share a machine")
    options = parser.parse_args()
    if options.epochs <= SKIPPED_EPOCHS:
        parser.error(f"give more than {SKIPPED_EPOCHS} epochs")
    with tempfile.TemporaryDirectory(prefix="tidewater-cost-") as folder:
        start, loaded, *later = run(options, Path(folder))
        record = Path(folder) / "record"
        subprocess.check_output([options.program, "check", record])
        epochs = [epoch for epoch in map(json.loads, record.read_text().splitlines()) if "digest" in epoch]
    latencies = [epoch["latency_ms"] for epoch in epochs[1 + SKIPPED_EPOCHS :]]
    first, last = later[SKIPPED_EPOCHS - 1], later[-1]
    changes = max(1, last.changes - first.changes)
    print(
        f"{options.shape}: load {loaded.seconds - start.seconds:.0f} s,"
        f" {1e6 * (loaded.cpu_seconds - start.cpu_seconds) / max(1, loaded.changes):.2f} us a row;"
        f" peak {last.peak_bytes / options.scale / 2**30:.1f} GiB for scale 1;"
        f" p50 {statistics.median(latencies):.0f} ms, worst {max(latencies):.0f};"
        f" {(last.written_bytes - first.written_bytes) / changes:.0f} bytes written and"
        f" {1e6 * (last.cpu_seconds - first.cpu_seconds) / changes:.2f} us a change; all answers right"
    )


if __name__ == "__main__":
    main()
