#!/usr/bin/env python3
"""Runs one design of the rings job on several graphs side by side, and prints a table.

    race.py ghosts target/release/fresh-rings --scale 0.02 ordinary:1 payments:1
    race.py segments tidewater-sim --scale 0.02 ordinary:1 payments:1

Build `tidewater-sim` with `count-segments.patch`. Both programs fail on a wrong digest.
Sizes and times are those of scale 1, and times are CPU time.
"""

import argparse
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from statistics import mean

COLUMNS = (
    "barriers hops all_mb busiest_mb bytes_a_change cpu_us cpu_s busiest_s top_s "
    "path_ms worst_path_ms late_path_ms most_placed_m top_gb bytes_a_link moved_m"
)


def segments(command: list[str], scale: float, epochs: int) -> dict[str, float]:
    """Today's job. The patch prints each epoch's changes, bytes and times."""
    env = os.environ | {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
    run = subprocess.run(command, capture_output=True, text=True, check=True, env=env)
    rows = [[float(word) for word in line.split()] for line in run.stderr.splitlines()]
    timely, late = rows[epochs : 2 * epochs], rows[2 * epochs :]
    _, changes, sent, cpu, path, busiest = (mean(column) for column in zip(*timely, strict=True))
    figures: dict[str, float] = json.loads(run.stdout)
    return figures | {
        "path_ms": path / scale * 1e3,
        "worst_path_ms": max(row[4] for row in timely) / scale * 1e3,
        "late_path_ms": mean(row[4] for row in late) / scale * 1e3,
        "bytes_a_change": sent / changes,
        "cpu_us": cpu / changes * 1e6,
        "cpu_s": cpu / scale,
        "busiest_s": busiest / scale,
    }


def line(args: argparse.Namespace, graph: str) -> str:
    """`graph` is a shape, a seed and any further options, between colons."""
    shape, seed, *more = graph.split(":")
    options = [f"--shape={shape}", f"--seed={seed}", f"--scale={args.scale}", *more]
    options.append(f"--epochs={args.epochs}")
    if args.design == "ghosts":
        figures = json.loads(subprocess.check_output([args.program, *options]))
    else:
        figures = segments([args.program, "lockstep", "--json", *options], args.scale, args.epochs)
    cells = (f"{figures[name]:.4g}" if name in figures else "-" for name in COLUMNS.split())
    return " ".join([graph, *cells])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("design", choices=["ghosts", "segments"])
    parser.add_argument("program")
    parser.add_argument("graphs", nargs="+")
    parser.add_argument("--scale", type=float, default=0.02)
    parser.add_argument("--epochs", type=int, default=12)
    parser.add_argument("--jobs", type=int, default=1)
    args = parser.parse_args()
    print("graph", COLUMNS)
    with ThreadPoolExecutor(args.jobs) as pool:
        for text in pool.map(lambda graph: line(args, graph), args.graphs):
            print(text, flush=True)


if __name__ == "__main__":
    main()
