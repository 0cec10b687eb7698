#!/usr/bin/env python3
"""Plots the busiest machine's traffic as SVG, from a table as the `progress_traffic` example prints it.

    scripts/plot-traffic.py < table.md > traffic.svg
"""

import math
import sys
from collections import defaultdict

PANEL, LEFT, RIGHT, TOP, BOTTOM = 450, 60, 420, 50, 320
COLOURS = {"naive broadcast": "#d55e00", "sums by machine": "#e69f00", "tree": "#0072b2", "(records)": "#888"}
COLOURS |= {"control": "#0072b2", "√N": "#888", "N": "#d55e00"}


def read(lines):
    """For each kind of traffic: machines, and the busiest one's messages and bytes."""
    series = defaultdict(list)
    for line in lines:
        cells = [cell.strip().replace(",", "") for cell in line.strip().strip("|").split("|")]
        if len(cells) == 7 and cells[2] in COLOURS:
            series[cells[2]].append((int(cells[1]), int(cells[5]), int(cells[6])))
    return {name: sorted(points) for name, points in series.items()}


def label(x, y, words, anchor="middle", colour="#333"):
    return f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def panel(series, column, title):
    """Both axes are logarithmic, so growth in step with the cluster is a straight slope."""
    machines = sorted({point[0] for points in series.values() for point in points})
    powers = [math.log10(point[column]) for points in series.values() for point in points]
    low, high = math.floor(min(powers)), math.ceil(max(powers))

    def place(count, value):
        across = math.log(count / machines[0]) / math.log(machines[-1] / machines[0])
        up = (math.log10(value) - low) / (high - low)
        return LEFT + (RIGHT - LEFT) * across, BOTTOM - (BOTTOM - TOP) * up

    yield label(LEFT, 26, f'<tspan font-size="15" font-weight="bold">{title}</tspan>', "start")
    for power in range(low, high + 1):
        _, y = place(machines[0], 10**power)
        yield f'<path d="M{LEFT} {y:.1f}H{RIGHT}" stroke="#e3e3e3"/>'
        yield label(LEFT - 6, y + 4, f"{10 ** (power % 3)}{['', 'k', 'M', 'G'][power // 3]}", "end")
    yield from (label(place(count, 1)[0], BOTTOM + 16, f"{count:,}") for count in machines)
    yield label((LEFT + RIGHT) / 2, BOTTOM + 34, "simulated machines")
    for name, points in series.items():
        places = [place(point[0], point[column]) for point in points]
        path = " ".join(f"{x:.1f},{y:.1f}" for x, y in places)
        yield f'<polyline points="{path}" fill="none" stroke="{COLOURS[name]}" stroke-width="2"/>'
        yield from (f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3" fill="{COLOURS[name]}"/>' for x, y in places)
        # Lines that start from one point are named where they end.
        (x, y), anchor = (places[-1], "end") if "control" in series else (places[0], "start")
        yield label(x + 4, y - 16, name, anchor, COLOURS[name])


if __name__ == "__main__":
    table = read(sys.stdin)
    if not table:
        sys.exit(__doc__)
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {2 * PANEL} {BOTTOM + 46}" font-family="sans-serif" font-size="12">')
    print('<rect width="100%" height="100%" fill="white"/>')
    for index, unit in enumerate(["Messages", "Bytes"]):
        print(f'<g transform="translate({index * PANEL})">', *panel(table, index + 1, f"{unit} an epoch, busiest machine"), "</g>", sep="\n")
    print("</svg>")
