#!/usr/bin/env python3
"""Plots latency by epoch as SVG, from the JSON lines of `tidewater bench`, `check` or `replay`.

    scripts/plot-latency.py "Scale 1 on 64 machines" payments.jsonl identity.jsonl > latency.svg

Each file is one line, named after the file. Dots mark epochs that rename the largest ring.
A line of a file such as {"event": "node killed", "at_epoch": 40.5} is drawn as a labelled rule.
"""

import json
import math
import sys
from html import escape
from pathlib import Path

WIDTH, LEFT, RIGHT, TOP, BOTTOM = 900, 60, 880, 50, 320
TARGET_MS = 300
COLOURS = ["#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#555555"]


def lines_with(key, path):
    return [line for line in map(json.loads, Path(path).read_text().splitlines()) if key in line]


def timed_epochs(path):
    return [line for line in lines_with("latency_ms", path) if line["epoch"] > 0]


def ticks(largest):
    """Round numbers from 0 to at least `largest`."""
    power = 10 ** max(0, math.floor(math.log10(largest / 8)))
    step = next(power * times for times in (1, 2, 5, 10) if power * times * 8 >= largest)
    return range(0, math.ceil(largest / step) * step + 1, step)


def describe(epochs):
    ordered = sorted(epoch["latency_ms"] for epoch in epochs)
    p50, p99 = (ordered[math.ceil(len(ordered) * percent / 100) - 1] for percent in (50, 99))
    return f"p50 {p50:.0f} ms, p99 {p99:.0f} ms, worst {ordered[-1]:.0f} ms"


def text(x, y, words, anchor="start", style='fill="#333"'):
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" {style}>{escape(words)}</text>'


def plot(title, runs, events):
    everything = [epoch for epochs in runs.values() for epoch in epochs]
    across = ticks(max(epoch["epoch"] for epoch in everything))
    up = ticks(max(TARGET_MS * 1.1, *(epoch["latency_ms"] for epoch in everything)))

    def x(epoch):
        return LEFT + (RIGHT - LEFT) * epoch / across[-1]

    def y(ms):
        return BOTTOM - (BOTTOM - TOP) * ms / up[-1]

    size = f"{WIDTH} {BOTTOM + 50 + 18 * len(runs)}"
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {size}" font-family="sans-serif" font-size="12">'
    yield '<rect width="100%" height="100%" fill="white"/>'
    yield text(LEFT, 26, title, style='font-size="16" font-weight="bold"')
    for ms in up:
        yield f'<path d="M{LEFT} {y(ms):.1f}H{RIGHT}" stroke="#e3e3e3"/>'
        yield text(LEFT - 6, y(ms) + 4, f"{ms} ms", "end")
    yield from (text(x(epoch), BOTTOM + 16, str(epoch), "middle") for epoch in across)
    yield text((LEFT + RIGHT) / 2, BOTTOM + 34, "epoch", "middle")
    yield f'<path d="M{LEFT} {y(TARGET_MS):.1f}H{RIGHT}" stroke="#c0392b" stroke-dasharray="6 4"/>'
    for event in events:
        at = x(event["at_epoch"])
        yield f'<path d="M{at:.1f} {TOP - 12}V{BOTTOM}" stroke="#888" stroke-dasharray="2 3"/>'
        yield text(at + 3, TOP - 4, event["event"])
    for index, (name, epochs) in enumerate(runs.items()):
        colour = COLOURS[index % len(COLOURS)]
        points = [(x(it["epoch"]), y(it["latency_ms"]), "upheaval" in it) for it in epochs]
        path = " ".join(f"{px:.1f},{py:.1f}" for px, py, _ in points)
        yield f'<polyline points="{path}" fill="none" stroke="{colour}" stroke-width="1.2"/>'
        for px, py, upheaval in points:
            if upheaval:
                yield f'<circle cx="{px:.1f}" cy="{py:.1f}" r="2.5" fill="{colour}"/>'
        yield text(LEFT, BOTTOM + 54 + 18 * index, f"{name}: {describe(epochs)}", style=f'fill="{colour}"')
    yield "</svg>"


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    runs = {Path(path).stem: timed_epochs(path) for path in sys.argv[2:]}
    if not all(runs.values()):
        sys.exit("error: every file needs at least one timed epoch; was it made with --json?")
    events = [event for path in sys.argv[2:] for event in lines_with("event", path)]
    print("\n".join(plot(sys.argv[1], runs, events)))
