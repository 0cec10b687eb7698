#!/usr/bin/env python3
"""Prints what the main job costs on each shape, beside each figure's floor and its value at release 0.5.

    scripts/scorecard.py                 # builds the programs, and takes ten minutes on 32 cores
    scripts/scorecard.py --short         # takes two minutes on 4 cores
    scripts/scorecard.py --noisy         # while other tenants take the nodes' time, as they do on real machines
    scripts/scorecard.py --short --shapes twins ladder --bench-flags=--burst
    scripts/scorecard.py --seeds 7 8 --json > one.json    # then, for another design: --seeds 7 8 --beside one.json

`ordinary` is run on fresh seeds, and each of its figures is the worst of them. A wrong answer fails the command.
Node processes are measured from outside, so `--node-program` may be of an older release. The counts after the close
are those of `cargo xtask sim lockstep`, as they would be at scale 1 on 128 machines. Linux only.
"""

import argparse
import json
import os
import random
import re
import shlex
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
from itertools import groupby
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BASELINE = ROOT / "scripts" / "scorecard-63785029.jsonl"
#: A noisy node is held up once in each such period, in seconds.
STALL_EVERY = 0.02

#: The sizes of the two forms. A team's links take far more memory than plain ones, so it has a scale of its own.
FULL = {"nodes": 8, "cores": 4, "scale": 0.15, "team_scale": 0.005, "count_scale": 0.1, "epochs": 36, "epoch_ms": 1000}
SHORT = {"nodes": 3, "cores": 1, "scale": 0.01, "team_scale": 5e-4, "count_scale": 0.01, "epochs": 30, "epoch_ms": 300}
TEAM_CLUSTER = ["--ids=text", "--kinds=customer,card,device,ip"]
#: At its usual rate, so small a team would send at most 1,000 rows in an epoch.
TEAM_RATE = "--rate=50"

#: Each figure's name, its heading and its floor. `journal/timing-0.6.md` works the floors out.
FIGURES = [
    ("cpu_us", "CPU for a change, µs", "0.9"),
    ("job_bytes", "Bytes sent for a change: the job", "34"),
    ("input_bytes", "Bytes sent for a change: input and ledger", "34"),
    ("checkpoint_bytes", "Bytes sent for a change: checkpoints", "78"),
    ("written_bytes", "Bytes written for a change", "112"),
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
    """What all the nodes had used when an epoch was announced."""

    epoch: dict[str, Any]
    cpu_seconds: float
    sent_bytes: dict[str, int]
    written_bytes: int
    peak_bytes: int
    saved_epochs: int


def read(nodes: list[subprocess.Popen[str]], addresses: list[str], epoch: dict[str, Any]) -> Reading:
    def numbers(texts: list[str], name: str) -> list[int]:
        return [int(number) for text in texts for number in re.findall(rf"^{name}\s+(\d+)", text, re.M)]

    def files(name: str) -> list[str]:
        return [Path(f"/proc/{node.pid}/{name}").read_text() for node in nodes]

    stats = [text.rpartition(")")[2].split() for text in files("stat")]
    cpu = sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")
    metrics = [urllib.request.urlopen(f"http://{it}/metrics", timeout=60).read().decode() for it in addresses]
    lanes = {"job": "dataflow", "input": "(?:payload|control)", "checkpoints": "bulk"}
    sent = {use: sum(numbers(metrics, f'tidewater_peer_sent_bytes_total.lane="{it}".')) for use, it in lanes.items()}
    written, peak = sum(numbers(files("io"), "write_bytes:")), sum(numbers(files("status"), "VmHWM:")) << 10
    return Reading(epoch, cpu, sent, written, peak, max(numbers(metrics, "tidewater_checkpointed_epochs"), default=0))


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


def run_nodes(options: argparse.Namespace, shape: str, seed: int, port: int, folder: Path) -> list[Reading]:
    """Returns a reading from before the load and one from each epoch."""
    program, cluster, count = options.node_program or options.program, folder / "cluster", options.nodes
    layout = [f"--nodes={count}", f"--workers={count * options.cores}", f"--port={port}", "--epoch-every=manual"]
    output_of(program, "init", cluster, *layout, "--replicas=1", *(TEAM_CLUSTER if shape == "team" else []))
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
            lines = output_of(options.simulator, "noise", f"--machines={count}", f"--seed={seed}").splitlines()
            stop = threading.Event()
            thief = threading.Thread(target=steal_time, args=(nodes, list(map(json.loads, lines)), stop))
            thief.start()
            running.callback(thief.join)
            running.callback(stop.set)
        readings = [read(nodes, addresses, {})]
        recipe = [f"--shape={shape}", f"--seed={seed}", f"--epochs={options.epochs}"]
        recipe += [f"--scale={options.team_scale}", TEAM_RATE] if shape == "team" else [f"--scale={options.scale}"]
        recipe += [f"--epoch-every={options.epoch_ms}ms", *shlex.split(options.bench_flags)]
        bench = start(options.program, "bench", "--json", *recipe, "--to", ",".join(addresses))
        readings += (read(nodes, addresses, line) for line in map(json.loads, bench.stdout or []) if "digest" in line)
        if bench.wait():
            sys.exit(f"error: {' '.join(recipe)} failed:\n{(folder / 'log').read_text()[-1000:]}")
    return readings


def changes_in(readings: list[Reading]) -> int:
    return max(1, sum(int(it.epoch["changes"]) for it in readings))


def checkpoint_bytes(readings: list[Reading]) -> Figures:
    """Saves may be few, so this counts from the end of one to the end of another, for the epochs that they added."""
    saves = [next(same) for saved, same in groupby(readings, lambda it: it.saved_epochs) if saved]
    if len(saves) < 2:
        return {}
    sent = saves[-1].sent_bytes["checkpoints"] - saves[0].sent_bytes["checkpoints"]
    return {"checkpoint_bytes": sent / changes_in(readings[saves[0].saved_epochs : saves[-1].saved_epochs])}


def measure(options: argparse.Namespace, shape: str, seed: int, port: int) -> Figures:
    with tempfile.TemporaryDirectory(prefix="tidewater-scorecard-") as folder:
        idle, *readings = run_nodes(options, shape, seed, port, Path(folder))
    # The first third of the epochs overlap the load's checkpoint.
    first, *timed = readings[options.epochs // 3 :]
    last, changes, links = timed[-1], changes_in(timed), changes_in(readings[:1])
    latencies = [it.epoch["latency_ms"] for it in timed]
    return checkpoint_bytes(readings) | {
        "cpu_us": 1e6 * (last.cpu_seconds - first.cpu_seconds) / changes,
        "job_bytes": (last.sent_bytes["job"] - first.sent_bytes["job"]) / changes,
        "input_bytes": (last.sent_bytes["input"] - first.sent_bytes["input"]) / changes,
        "written_bytes": (last.written_bytes - first.written_bytes) / changes,
        "link_bytes": (last.peak_bytes - idle.peak_bytes) / links,
        "load_us": 1e6 * (readings[0].cpu_seconds - idle.cpu_seconds) / links,
        "p50_ms": statistics.median(latencies),
        "worst_ms": max(latencies),
    }


def count(options: argparse.Namespace, shape: str, seed: int, _port: int) -> Figures:
    """The yardstick runs on plain links, so it has no counts for a team."""
    if shape == "team":
        return {}
    recipe = [f"--shape={shape}", f"--seed={seed}", f"--scale={options.count_scale}", f"--epochs={options.epochs // 4}"]
    counts = json.loads(output_of(options.simulator, "lockstep", "--json", *recipe))
    return {name: counts[name] for name, *_ in FIGURES if name in counts}


def keep_worst(worst: Figures, figures: Figures) -> None:
    worst.update({name: max(round(value, 2), worst.get(name, 0)) for name, value in figures.items()})


def worst_figures(options: argparse.Namespace) -> dict[str, Figures]:
    """By shape. As many runs go side by side as the machine has cores for."""
    seeds = {"ordinary": options.seeds, "team": options.team_seeds}
    runs = [(shape, seed) for shape in options.shapes for seed in seeds.get(shape, [1])]
    worst: dict[str, Figures] = {shape: {} for shape in options.shapes}
    steps: list[Callable[[argparse.Namespace, str, int, int], Figures]] = [measure, count]
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // (options.nodes * options.cores))) as pool:
        for step in steps[: 1 if options.no_counts else 2]:
            ports = (options.port + 2 * options.nodes * index for index in range(len(runs)))
            results = [(shape, pool.submit(step, options, shape, seed, next(ports))) for shape, seed in runs]
            for shape, result in results:
                keep_worst(worst[shape], result.result())
    return worst


def earlier_figures(file: Path, settings: dict[str, Any]) -> dict[str, Figures]:
    """The worst of all the lines that `--json` printed with these settings."""
    worst: dict[str, Figures] = {}
    for card in map(json.loads, file.read_text().splitlines()):
        if card["settings"] == settings:
            for shape, figures in card["figures"].items():
                keep_worst(worst.setdefault(shape, {}), figures)
    return worst


def show(value: float | None) -> str:
    return "-" if value is None else f"{value:,.{0 if value >= 100 else 1}f}"


def print_table(figures: dict[str, Figures], baseline: dict[str, Figures]) -> None:
    print("| | Floor |", " | ".join(f"`{shape}`" for shape in figures), "|")
    print("|---|" + "--:|" * (1 + len(figures)))
    for name, heading, floor in FIGURES:
        earlier = [baseline.get(shape, {}).get(name) for shape in figures]
        if any(name in it for it in figures.values()):
            now = [show(it.get(name)) for it in figures.values()]
            cells = [new if old is None else f"{new} ({show(old)})" for new, old in zip(now, earlier, strict=True)]
            print(f"| {heading} | {floor} |", " | ".join(cells), "|")


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--short", action="store_true", help="use smaller sizes, and two seeds in place of five")
    add("--shapes", nargs="+", default=["ordinary", "payments", "identity-skewed", "team"])
    add("--seeds", nargs="+", type=int, help="of `ordinary`; fresh by default")
    add("--team-seeds", nargs="+", type=int, default=[1], help="of `team`; the figures in brackets are of seed 1")
    add("--scale", type=float, help="of the nodes' load")
    add("--team-scale", type=float, help="the same for `team`")
    add("--count-scale", type=float, help="of the counted runs")
    add("--epochs", type=int)
    add("--epoch-ms", type=int, help="the time between closes")
    add("--nodes", type=int)
    add("--cores", type=int, help="the threads and the workers of each node")
    add("--bench-flags", default="", help="more flags for `tidewater bench`, as in --bench-flags=--burst")
    add("--memory", default="16GiB", help="the budget of each node")
    add("--noisy", action="store_true", help="stop each node for the time that `cargo xtask sim noise` says")
    add("--no-counts", action="store_true", help="leave out the counts after the close")
    add("--programs", type=Path, help="a folder with `tidewater` and `tidewater-sim`; by default they are built")
    add("--node-program", help="run the nodes with this program")
    add("--port", type=int, default=12000)
    add("--json", action="store_true", help="print the figures as one line, for --beside")
    add("--beside", type=Path, default=BASELINE, help="show the figures of this file in brackets")
    is_short = parser.parse_args().short
    parser.set_defaults(**SHORT if is_short else FULL, seeds=random.sample(range(10**6), 2 if is_short else 5))
    options = parser.parse_args()
    if options.epochs < 8:
        parser.error("give at least 8 epochs")
    if not options.programs:
        binaries = ["--bin=tidewater", "--bin=tidewater-sim"]
        subprocess.run(["cargo", "build", "--quiet", "--profile=quick", "--workspace", *binaries], cwd=ROOT, check=True)
        options.programs = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "quick"
    options.program, options.simulator = options.programs / "tidewater", options.programs / "tidewater-sim"
    return options


def main() -> None:
    options = parse()
    settings = {name: vars(options)[name] for name in [*FULL, "memory", "noisy", "bench_flags"]}
    earlier = earlier_figures(options.beside, settings)
    print(f"The seeds of `ordinary` are {options.seeds}.", file=sys.stderr)
    figures = worst_figures(options)
    if options.json:
        return print(json.dumps({"settings": settings, "seeds": options.seeds, "figures": figures}))
    print_table(figures, earlier)
    brackets = f"In brackets is {options.beside.name}." if earlier else f"{options.beside.name} lacks these settings."
    print(f"\nEvery answer that was checked was right. {brackets}")


if __name__ == "__main__":
    main()
