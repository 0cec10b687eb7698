#!/usr/bin/env python3
"""Benchmarks one or more builds of `tidewater` on many shapes, and prints a Markdown table.

    scripts/shapes.py old=/tmp/old/tidewater new=target/release/tidewater --scale 0.1 --seeds 1 2 3
    scripts/shapes.py new=target/release/tidewater --shapes twins ladder --bench-flags=--burst

Each run starts a new cluster with one program's `up`, and feeds it with the *driver's* `bench`, so a program that
does not know a shape can still be measured on it. The driver is the last program, unless `--driver` names another.
Every program must serve the HTTP API that the driver uses; one whose announcements have no `chain` is too old.
The programs take turns, so that a busy spell on the machine falls on them all. Linux only.

A row sums up one program's runs of one shape: the worst latency and memory of any run, and the median of the rest.
Memory and CPU are the nodes' together, without the driver's. CPU is counted from the announcement of epoch 0.
A run that times out or dies is marked, and its row still shows the epochs that were announced.
"""

import argparse
import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

COLUMNS = ["Shape", "Program", "p50, ms", "p99, ms", "Worst, ms", "Load, s", "Peak, GiB", "CPU, µs a change", "Answers"]
POLL_SECONDS = 0.02
START_SECONDS = 60


class Stopped(Exception):
    """A run ended early. The message says why."""


@dataclass
class Run:
    """What was measured in one run. A figure that it did not get as far as is missing."""

    figures: dict = field(default_factory=dict)
    faults: list = field(default_factory=list)


class Meter:
    """Follows the memory and CPU time of some processes, and keeps the last reading of one that dies."""

    def __init__(self, processes):
        self.processes, self.peaks, self.ticks = processes, {}, {}

    def read(self):
        """Takes a reading, and returns whether all the processes are still running."""
        running = 0
        for process in self.processes:
            with contextlib.suppress(OSError):
                # A process that has exited, but that its parent has not yet waited for, has no such line.
                if peak := re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process}/status").read_text()):
                    self.peaks[process] = int(peak[1])
                    self.ticks[process] = sum(map(int, stat(process)[11:13]))
                    running += 1
        return running == len(self.processes)

    def peak_gibibytes(self):
        return sum(self.peaks.values()) / 2**20

    def cpu_seconds(self):
        return sum(self.ticks.values()) / os.sysconf("SC_CLK_TCK")


def stat(process):
    """The fields of a process's `stat` file that follow its name."""
    return Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()


def children(parent):
    found = []
    for process in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            if int(stat(process)[1]) == parent:
                found.append(int(process))
    return found


def free_ports(count):
    """The first of `count` free ports in a row, below those that the system hands out by itself."""
    for first in range(10_000 + os.getpid() % 10_000, 32_000, count):
        with contextlib.suppress(OSError), contextlib.ExitStack() as held:
            for port in range(first, first + count):
                held.enter_context(socket.create_server(("127.0.0.1", port)))
            return first
    sys.exit("error: there are no free ports")


def json_lines(path):
    """The lines of a file that is still being written, as far as they are whole."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


@contextlib.contextmanager
def started(words, output):
    """Runs a command with its output in a file. Afterwards, kills it and all that it started."""
    with open(output, "w") as out, open(output.with_suffix(".log"), "w") as log:
        process = subprocess.Popen(list(map(str, words)), stdout=out, stderr=log, start_new_session=True)
    try:
        yield process
    finally:
        for child in children(process.pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(child, signal.SIGKILL)
        process.kill()
        process.wait()


def last_words(output):
    return (output.with_suffix(".log").read_text().strip().splitlines() or ["no message"])[-1]


def feed(program, shape, seed, options, folder, run):
    """Runs the benchmark, leaving its record in `folder` and the nodes' figures in `run`."""
    greeting, record = folder / "up.jsonl", folder / "bench.jsonl"
    layout = ["--nodes", options.nodes, "--port", free_ports(4 * options.nodes), "--replicas", options.replicas]
    up_words = [program, "up", folder / "cluster", *layout, "--epoch-every=manual", "--json"]
    with started(up_words + shlex.split(options.up_flags), greeting) as up:
        deadline = time.monotonic() + START_SECONDS
        while not json_lines(greeting):
            if up.poll() is not None or time.monotonic() > deadline:
                raise Stopped(f"did not start ({last_words(greeting)})")
            time.sleep(POLL_SECONDS)
        meter, addresses = Meter(children(up.pid)), ",".join(json_lines(greeting)[0]["http"])
        recipe = ["--shape", shape, "--scale", options.scale, "--epochs", options.epochs, "--seed", seed]
        bench_words = [options.driver, "bench", "--to", addresses, *recipe, "--no-check", "--json"]
        with started(bench_words + shlex.split(options.bench_flags), record) as bench:
            watch(bench, record, meter, options.timeout, run)


def watch(bench, record, meter, timeout, run):
    deadline, cpu_at_load, seen = time.monotonic() + timeout, None, 0
    while True:
        ended, running = bench.poll() is not None, meter.read()
        run.figures["memory"] = meter.peak_gibibytes()
        if (size := record.stat().st_size) > seen:
            seen, epochs = size, [line for line in json_lines(record) if "digest" in line]
            if epochs and cpu_at_load is None:
                cpu_at_load = meter.cpu_seconds()
            if changes := sum(epoch["changes"] for epoch in epochs[1:]):
                run.figures["cpu"] = (meter.cpu_seconds() - cpu_at_load) / changes * 1e6
        if ended and bench.returncode == 0:
            return
        if not running:
            raise Stopped("a node died")
        if ended:
            raise Stopped(f"the driver failed ({last_words(record)})")
        if time.monotonic() > deadline:
            raise Stopped("timed out")
        time.sleep(POLL_SECONDS)


def check(record, driver, run):
    """Checks the epochs that were announced, now that the nodes' memory is free, and notes their latencies."""
    checked = subprocess.run([driver, "check", record, "--json"], capture_output=True, text=True)
    summary = json.loads(checked.stdout.splitlines()[-1]) if checked.stdout else {}
    if "wrong" not in summary:
        run.faults.append("NOT CHECKED")
        return
    if summary["wrong"]:
        run.faults.append(f"{summary['wrong']} WRONG")
    run.figures["load"] = summary["load_s"]
    if summary["epochs"]:
        run.figures |= {name: summary[f"{name}_ms"] for name in ("p50", "p99", "max")}


def measure(name, program, shape, seed, options):
    run = Run()
    with tempfile.TemporaryDirectory(prefix="tidewater-shapes-") as folder:
        record, stopped = Path(folder) / "bench.jsonl", None
        record.touch()
        try:
            feed(program, shape, seed, options, Path(folder), run)
        except Stopped as reason:
            stopped = reason
        announced = sum("digest" in line for line in json_lines(record))
        if stopped:
            run.faults.append(f"{stopped} in epoch {announced}")
        if announced:
            check(record, options.driver, run)
        if options.records:
            shutil.copy(record, options.records / f"{shape}.{name}.{seed}.jsonl")
    return run


def row(shape, name, runs):
    def figure(key, combine, decimals):
        values = [run.figures[key] for run in runs if key in run.figures]
        return f"{combine(values):,.{decimals}f}" if values else "–"

    median = statistics.median
    latencies = [figure("p50", median, 0), figure("p99", median, 0), figure("max", max, 0)]
    costs = [figure("load", median, 1), figure("memory", max, 2), figure("cpu", median, 1)]
    faults = dict.fromkeys(fault for run in runs for fault in run.faults)
    return [f"`{shape}`", name, *latencies, *costs, "; ".join(faults) or "right"]


def print_row(cells, file=sys.stdout):
    print("|", " | ".join(cells), "|", file=file, flush=True)


def known_shapes(driver):
    usage = subprocess.run([driver, "generate", "-h"], capture_output=True, text=True, check=True).stdout
    listed = re.search(r"--shape .*?\[possible\s+values:(.*?)\]", usage, re.DOTALL)
    if not listed:
        sys.exit(f"error: {driver} is too old to be the driver; name a newer program last, or with --driver")
    return listed[1].replace(",", " ").split()


def named_program(text):
    name, _, path = text.partition("=")
    if not shutil.which(path):
        raise argparse.ArgumentTypeError(f"write NAME=PATH, with the path of a program, not {text}")
    return name, path


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("programs", nargs="+", type=named_program, metavar="NAME=PATH")
    parser.add_argument("--shapes", nargs="+", help="by default, all that the driver knows")
    parser.add_argument("--scale", type=float, default=0.01)
    parser.add_argument("--epochs", type=int, default=30)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1], help="each program runs once with each")
    parser.add_argument("--timeout", type=float, default=300, help="seconds for one run, with its loading")
    parser.add_argument("--nodes", type=int, default=1)
    parser.add_argument("--replicas", type=int, default=1)
    parser.add_argument("--driver", help="the program that feeds and checks")
    parser.add_argument("--up-flags", default="", help="more flags for `up`, as in --up-flags='--workers 64'")
    parser.add_argument("--bench-flags", default="", help="more flags for `bench`, as in --bench-flags=--burst")
    parser.add_argument("--records", type=Path, help="a folder in which to keep each run's JSON lines")
    options = parser.parse_args()
    options.driver = options.driver or options.programs[-1][1]
    known = known_shapes(options.driver)
    options.shapes = options.shapes or known
    if unknown := set(options.shapes) - set(known):
        parser.error(f"the driver does not know {', '.join(sorted(unknown))}; it has {', '.join(known)}")
    return options


def main():
    options = parse_options()
    # Ending by an exception lets the run in progress stop its processes.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    if options.records:
        options.records.mkdir(parents=True, exist_ok=True)
    print_row(COLUMNS)
    print_row(["---", "---", *["--:"] * 6, "---"])
    all_right = True
    for shape in options.shapes:
        runs = {name: [] for name, _ in options.programs}
        for seed in options.seeds:
            for name, program in options.programs:
                runs[name].append(measure(name, program, shape, seed, options))
                all_right &= not runs[name][-1].faults
                if len(options.seeds) > 1:
                    print_row(row(shape, f"{name}, seed {seed}", runs[name][-1:]), sys.stderr)
        for name, of_program in runs.items():
            print_row(row(shape, name, of_program))
    sys.exit(0 if all_right else 1)


if __name__ == "__main__":
    main()
