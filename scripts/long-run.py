#!/usr/bin/env python3
"""Runs three local nodes for many short epochs, and plots the fullest one's memory and disk as SVG.

    cargo build --release
    scripts/long-run.py --shape identity --epochs 4000 > long-run.svg

"State" is the size of the latest checkpoint, which shows whether the graph itself is growing.
The benchmark's summary, and the peaks in each quarter of the run, go to standard error. Linux only.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

import plotting

PROGRAM = Path(__file__).parent.parent / "target/release/tidewater"
NODES = range(3)
SERIES = ["memory", "disk", "state"]


def resident_bytes(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) << 10 for line in lines if line.startswith("VmRSS"))


def stored_bytes(folder):
    # `du` complains of files that are deleted under it, and still gives a total.
    return int(subprocess.run(["du", "-sk", folder], capture_output=True).stdout.split()[0]) << 10


def sample(address, nodes, folder):
    with urllib.request.urlopen(f"http://{address}/v1/status", timeout=5) as reply:
        status = json.load(reply)
    epoch, state = status["announced_epoch"] or 0, (status["checkpoint"] or {}).get("bytes", 0)
    memory = max(map(resident_bytes, nodes))
    disk = max(stored_bytes(f"{folder}/{node}") for node in NODES)
    return {"epoch": epoch, "memory": memory / 1e6, "disk": disk / 1e6, "state": state / 1e6}


def run(options, folder, cleanup):
    def start(*words, **streams):
        process = subprocess.Popen([PROGRAM, *map(str, words)], **streams)
        cleanup.callback(process.wait)
        cleanup.callback(process.kill)
        return process

    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    start("init", folder, "--nodes=3", "--port", options.port, "--epoch-every=manual", **quiet).wait()
    config = f"--config={folder}/cluster.toml"
    nodes = [start("node", config, f"--id={it}", f"--data={folder}/{it}", **quiet) for it in NODES]
    start("form", folder, **quiet).wait()
    addresses = [f"127.0.0.1:{options.port + node}" for node in NODES]
    flags = [f"--{it}={vars(options)[it]}" for it in ("shape", "scale", "epochs", "seed", "epoch-every")]
    with open(f"{folder}/bench.jsonl", "w") as record:
        bench = start("bench", "--to", ",".join(addresses), "--json", *flags, stdout=record)
    samples = []
    while bench.poll() is None:
        time.sleep(0.5)
        with contextlib.suppress(OSError):
            samples.append(sample(addresses[0], nodes, folder))
    if bench.returncode:
        sys.exit("error: the benchmark failed")
    print(Path(record.name).read_text().splitlines()[-1], file=sys.stderr)
    return samples


def report(samples, epochs):
    for first in range(0, epochs, epochs // 4):
        quarter = [it for it in samples if first < it["epoch"] <= first + epochs // 4]
        peaks = [f"{name} {max((it[name] for it in quarter), default=0):.0f} MB" for name in SERIES]
        print(f"epochs {first + 1} to {first + epochs // 4}:", ", ".join(peaks), file=sys.stderr)


def plot(samples, title):
    figure, [axes] = plotting.panels()
    for name in SERIES:
        axes.plot([it["epoch"] for it in samples], [it[name] for it in samples], linewidth=1, label=name)
    axes.set(title=title, xlabel="epoch", ylabel="MB", ylim=(0, None))
    axes.legend()
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    defaults = {"shape": "payments", "scale": 0.002, "epochs": 4000, "seed": 1, "port": 7400}
    for name, default in (defaults | {"epoch-every": "100ms"}).items():
        parser.add_argument(f"--{name}", dest=name, type=type(default), default=default)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as cleanup:
        samples = run(options, folder, cleanup)
    report(samples, options.epochs)
    title = f"The fullest of three nodes: {options.shape} at scale {options.scale}"
    plotting.save(plot(samples, title))


if __name__ == "__main__":
    main()
