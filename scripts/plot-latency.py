#!/usr/bin/env python3
"""Plots latency by epoch as SVG, from the JSON lines of `tidewater bench`, `check` or `replay`.

    scripts/plot-latency.py "Scale 1 on 64 machines" payments.jsonl identity.jsonl > latency.svg

Each file is one line, named after the file. Dots mark epochs that rename the largest ring.
A line of a file such as {"event": "node killed", "at_epoch": 40.5} is drawn as a labelled rule.
"""

import json
import math
import sys
from pathlib import Path

import plotting

TARGET_MS = 300


def lines_with(key, path):
    return [line for line in map(json.loads, Path(path).read_text().splitlines()) if key in line]


def timed_epochs(path):
    return [line for line in lines_with("latency_ms", path) if line["epoch"] > 0]


def describe(epochs):
    ordered = sorted(epoch["latency_ms"] for epoch in epochs)
    p50, p99 = (ordered[math.ceil(len(ordered) * percent / 100) - 1] for percent in (50, 99))
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, worst {ordered[-1]:.0f} ms"


def plot(title, runs, events):
    figure, [axes] = plotting.panels()
    for name, epochs in runs.items():
        numbers, latencies = ([epoch[key] for epoch in epochs] for key in ("epoch", "latency_ms"))
        dots = ["upheaval" in epoch for epoch in epochs]
        axes.plot(numbers, latencies, ".-", markevery=dots, linewidth=1, label=f"{name}: {describe(epochs)}")
    axes.axhline(TARGET_MS, color="#c0392b", linestyle="--", linewidth=1)
    for event in events:
        axes.axvline(event["at_epoch"], color="#888", linestyle=":")
        axes.text(event["at_epoch"], 0.98, f" {event['event']}", transform=axes.get_xaxis_transform(), va="top")
    axes.set(title=title, xlabel="epoch", ylabel="latency, ms", ylim=(0, None))
    figure.legend(loc="outside lower left")
    return figure


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    runs = {Path(path).stem: timed_epochs(path) for path in sys.argv[2:]}
    if not all(runs.values()):
        sys.exit("error: every file needs at least one timed epoch; was it made with --json?")
    events = [event for path in sys.argv[2:] for event in lines_with("event", path)]
    plotting.save(plot(sys.argv[1], runs, events))
