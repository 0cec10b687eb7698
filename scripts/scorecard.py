#!/usr/bin/env python3
"""Prints what the main job costs on each shape, beside each figure's floor and its value at release 63785029.

    scripts/scorecard.py                 # builds the programs, and takes under ten minutes on 32 cores
    scripts/scorecard.py --noisy         # while other tenants take the nodes' time, as they do on real machines
    scripts/scorecard.py --shapes payments --nodes 2 --cores 4 --scale 0.125 --no-counts

`ordinary` is run on fresh seeds, and each of its figures is the worst of them. Every answer is checked.
Node processes are measured from outside, so `--node-program` may be of an older release. The counts after the close
are those of `cargo xtask sim lockstep`, as they would be at scale 1 on 128 machines. Linux only.
"""

import argparse
import json
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BASELINE = ROOT / "scripts" / "scorecard-63785029.json"
#: These overlap the load's checkpoint.
SKIPPED_EPOCHS = 15
#: A noisy node is held up once in each such period, in seconds.
STALL_EVERY = 0.02

#: Each figure's name, its heading and its floor. `docs/performance.md` works the floors out.
FIGURES = [
    ("cpu_us", "CPU for a change, µs", "0.9"),
    ("sent_bytes", "Bytes sent for a change", "17"),
    ("saved_bytes", "Bytes saved for a change, by each node", "17"),
    ("link_bytes", "Peak memory for a link, bytes", "16"),
    ("load_us", "CPU for a loaded row, µs", "0.4"),
    ("p50_ms", "Latency here at p50, ms", ""),
    ("worst_ms", "Latency here at worst, ms", ""),
    ("barriers", "Barriers after the close", "1"),
    ("hops", "Hops after the close", "5"),
    ("busiest_mb", "MB to the busiest ranks after the close", "0.13"),
    ("latency_ms", "Foretold latency on 128 machines, ms", ""),
    ("cycle_ms", "Foretold time for an epoch once behind, ms", ""),
]

Figures = dict[str, float]


@dataclass
class Reading:
    """What all the nodes have used so far, and how many changes they have been sent."""

    changes: int
    cpu_seconds: float
    sent_bytes: int
    written_bytes: int
    peak_bytes: int


def read(nodes: list[subprocess.Popen[str]], addresses: list[str], changes: int) -> Reading:
    def total(texts: list[str], name: str) -> int:
        return sum(int(number) for text in texts for number in re.findall(rf"^{name}\s+(\d+)", text, re.M))

    def files(name: str) -> list[str]:
        return [Path(f"/proc/{node.pid}/{name}").read_text() for node in nodes]

    stats = [text.rpartition(")")[2].split() for text in files("stat")]
    cpu = sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")
    metrics = [urllib.request.urlopen(f"http://{it}/metrics", timeout=60).read().decode() for it in addresses]
    sent = total(metrics, r"tidewater_peer_sent_bytes_total\S*")
    return Reading(changes, cpu, sent, total(files("io"), "write_bytes:"), total(files("status"), "VmHWM:") << 10)


def steal_time(nodes: list[subprocess.Popen[str]], schedule: list[list[int]], stop: threading.Event) -> None:
    """Holds each node still for its percent of the time, which `schedule` gives for each second."""
    began = time.monotonic()
    while not stop.is_set():
        start = time.monotonic()
        percents = schedule[int(start - began) % len(schedule)]
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        for percent, index in sorted(zip(percents, range(len(nodes)), strict=True)):
            time.sleep(max(0, start + STALL_EVERY * percent / 100 - time.monotonic()))
            nodes[index].send_signal(signal.SIGCONT)
        stop.wait(start + STALL_EVERY - time.monotonic())


def output_of(*words: object) -> str:
    return subprocess.check_output(list(map(str, words)), text=True)


def run_nodes(options: argparse.Namespace, recipe: list[str], port: int, folder: Path) -> list[Reading]:
    """Returns a reading from before the load and one from each epoch. Leaves the benchmark's record in `folder`."""
    program, cluster, count = options.node_program or options.program, folder / "cluster", options.nodes
    layout = [f"--nodes={count}", f"--workers={count * options.cores}", f"--port={port}", "--epoch-every=manual"]
    output_of(program, "init", cluster, *layout)
    addresses = [f"127.0.0.1:{port + index}" for index in range(count)]
    with ExitStack() as running:
        log = running.enter_context((folder / "log").open("a"))

        def start(*words: object) -> subprocess.Popen[str]:
            child = subprocess.Popen(list(map(str, words)), stdout=subprocess.PIPE, stderr=log, text=True)
            running.enter_context(child)
            running.callback(child.kill)
            return child

        node = [program, "node", "--config", cluster / "cluster.toml", f"--threads={options.cores}"]
        nodes = [start(*node, f"--memory={options.memory}", "--id", i, "--data", folder / str(i)) for i in range(count)]
        output_of(program, "form", cluster)
        if options.noisy:
            lines = output_of(options.simulator, "noise", f"--machines={count}", recipe[-1]).splitlines()
            stop = threading.Event()
            thief = threading.Thread(target=steal_time, args=(nodes, list(map(json.loads, lines)), stop))
            thief.start()
            running.callback(thief.join)
            running.callback(stop.set)
        readings = [read(nodes, addresses, 0)]
        size = [f"--scale={options.scale}", f"--epochs={options.epochs}"]
        bench = start(options.program, "bench", "--json", "--no-check", *recipe, *size, "--to", ",".join(addresses))
        with (folder / "record").open("w") as record:
            for line in bench.stdout or []:
                record.write(line)
                if "digest" in (epoch := json.loads(line)):
                    readings.append(read(nodes, addresses, readings[-1].changes + epoch["changes"]))
        if bench.wait():
            sys.exit(f"error: {' '.join(recipe)} failed:\n{(folder / 'log').read_text()[-1000:]}")
    return readings


def measure(options: argparse.Namespace, recipe: list[str], port: int) -> Figures:
    with tempfile.TemporaryDirectory(prefix="tidewater-scorecard-") as folder:
        start, loaded, *later = run_nodes(options, recipe, port, Path(folder))
        record = Path(folder) / "record"
        output_of(options.program, "check", record)
        epochs = [epoch for epoch in map(json.loads, record.read_text().splitlines()) if "digest" in epoch]
    latencies = [epoch["latency_ms"] for epoch in epochs[1 + SKIPPED_EPOCHS :]]
    first, last = later[SKIPPED_EPOCHS - 1], later[-1]
    changes, links = max(1, last.changes - first.changes), max(1, loaded.changes)
    return {
        "cpu_us": 1e6 * (last.cpu_seconds - first.cpu_seconds) / changes,
        "sent_bytes": (last.sent_bytes - first.sent_bytes) / changes,
        "saved_bytes": (last.written_bytes - first.written_bytes) / changes / options.nodes,
        "link_bytes": last.peak_bytes / links,
        "load_us": 1e6 * (loaded.cpu_seconds - start.cpu_seconds) / links,
        "p50_ms": statistics.median(latencies),
        "worst_ms": max(latencies),
    }


def count(options: argparse.Namespace, recipe: list[str], _port: int) -> Figures:
    line = output_of(options.simulator, "lockstep", "--json", f"--scale={options.count_scale}", *recipe)
    return dict(json.loads(line))


def worst_figures(options: argparse.Namespace) -> dict[str, Figures]:
    """By shape. As many runs go side by side as the machine has cores for."""
    seeds = {shape: options.seeds if shape == "ordinary" else [1] for shape in options.shapes}
    runs = [(shape, [f"--shape={shape}", f"--seed={seed}"]) for shape in seeds for seed in seeds[shape]]
    worst: dict[str, Figures] = {shape: {} for shape in seeds}
    steps: list[Callable[[argparse.Namespace, list[str], int], Figures]] = [measure, count]
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // (options.nodes * options.cores))) as pool:
        for step in steps[: 1 if options.no_counts else 2]:
            ports = (options.port + 2 * options.nodes * index for index in range(len(runs)))
            results = [(shape, pool.submit(step, options, it, next(ports))) for shape, it in runs]
            for shape, result in results:
                for name, value in result.result().items():
                    worst[shape][name] = max(value, worst[shape].get(name, 0))
    return worst


def show(value: float) -> str:
    return f"{value:,.{0 if value >= 100 else 1}f}"


def print_table(figures: dict[str, Figures], baseline: dict[str, Figures]) -> None:
    print("| | Floor |", " | ".join(f"`{shape}`" for shape in figures), "|")
    print("|---|" + "--:|" * (1 + len(figures)))
    for name, heading, floor in FIGURES:
        earlier = [baseline.get(shape, {}).get(name) for shape in figures]
        if all(name in it for it in figures.values()):
            now = [show(it[name]) for it in figures.values()]
            cells = [new if old is None else f"{new} ({show(old)})" for new, old in zip(now, earlier, strict=True)]
            print(f"| {heading} | {floor} |", " | ".join(cells), "|")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--shapes", nargs="+", default=["payments", "identity-skewed", "ordinary"])
    add("--seeds", nargs="+", type=int, default=random.sample(range(10**6), 3), help="of `ordinary`; fresh by default")
    add("--scale", type=float, default=0.03, help="of the nodes' load")
    add("--count-scale", type=float, default=0.05, help="of the counted runs")
    add("--epochs", type=int, default=45)
    add("--nodes", type=int, default=3)
    add("--cores", type=int, default=2, help="the threads of each node")
    add("--memory", default="16GiB", help="the budget of each node")
    add("--noisy", action="store_true", help="stop each node for the time that `cargo xtask sim noise` says")
    add("--no-counts", action="store_true", help="leave out the counts after the close")
    add("--programs", type=Path, help="a folder with `tidewater` and `tidewater-sim`; by default they are built")
    add("--node-program", help="run the nodes with this program")
    add("--port", type=int, default=12000)
    add("--json", action="store_true", help="print the figures as the baseline's file has them")
    options = parser.parse_args()
    if options.epochs <= SKIPPED_EPOCHS:
        parser.error(f"give more than {SKIPPED_EPOCHS} epochs")
    if not options.programs:
        binaries = ["--bin=tidewater", "--bin=tidewater-sim"]
        subprocess.run(["cargo", "build", "--quiet", "--profile=quick", "--workspace", *binaries], cwd=ROOT, check=True)
        options.programs = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "quick"
    options.program, options.simulator = options.programs / "tidewater", options.programs / "tidewater-sim"
    return options


def main() -> None:
    options = parse()
    settings = {name: vars(options)[name] for name in ("scale", "count_scale", "epochs", "nodes", "cores", "noisy")}
    figures = worst_figures(options)
    if options.json:
        return print(json.dumps({"settings": settings, "seeds": options.seeds, "figures": figures}))
    baseline: dict[str, Any] = json.loads(BASELINE.read_text())
    is_comparable = baseline["settings"] == settings
    print_table(figures, baseline["figures"] if is_comparable else {})
    print(f"\nAll answers were right. `ordinary` is the worst of seeds {options.seeds}.")
    if is_comparable:
        print(f"In brackets is release 63785029, on seeds {baseline['seeds']} and another machine.")


if __name__ == "__main__":
    main()
