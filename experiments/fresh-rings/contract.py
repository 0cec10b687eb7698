#!/usr/bin/env python3
"""Counts what would still reach the top if the shards settled some open trees among themselves.

It reads a trace that `trace-the-top.patch` writes, and contracts the graph afresh at each moment. So it leaves out
the messages of a real protocol, and all that is only briefly true. See journal/cost-of-the-top.md.
"""

import struct
import sys
from collections import Counter, defaultdict
from pathlib import Path

TOTALS, ADDED, REMOVED, MOMENT, CLOSE = range(5)
# A label with so many edges stands for a shard's part of a giant.
HEAVY = 24
EPOCHS = 2
# How many times leaves are taken off, and how many hops from a heavy label are absorbed.
OPTIONS = [(0, 0), (1, 0), (2, 0), (4, 0), (1, 1), (2, 2), (4, 4)]

Graph = dict[int, dict[int, int]]
Rest = tuple[set[tuple[int, int]], dict[int, int]]


def contract(graph: Graph, sums: dict[int, int], rakes: int, hops: int) -> Rest:
    degrees = {label: len(ends) for label, ends in graph.items() if ends}
    weights = {label: sums.get(label, 0) for label in degrees}
    absorbed = {label for label in degrees if hops and degrees[label] >= HEAVY}
    for _ in range(hops):
        absorbed |= {far for label in absorbed for far in graph[label]}
    raked: set[int] = set()
    for _ in range(rakes):
        for leaf in sorted(it for it in degrees if degrees[it] == 1 and it not in absorbed):
            if degrees[leaf] == 1:
                parent = next(it for it in graph[leaf] if it not in raked)
                raked.add(leaf)
                degrees[leaf] = 0
                degrees[parent] -= 1
                weights[parent] += weights[leaf]
    left = {it: weights[it] for it in degrees if degrees[it] and it not in absorbed}
    ends = ((near, far) for near in left for far in graph[near] if far not in raked)
    return {(a, 0 if b in absorbed else b) for a, b in ends if a < b or b in absorbed}, left


def main(trace: Path, scale: float) -> None:
    graph: Graph = defaultdict(dict)
    sums: dict[int, int] = {}
    last: dict[tuple[int, int], Rest] = {}
    messages: Counter[tuple[int, int]] = Counter()
    closes = 0
    for kind, a, b, total, _ in struct.iter_unpack("<IIIQQ", trace.read_bytes()):
        if kind == TOTALS:
            sums[a] = total
        elif kind in (ADDED, REMOVED):
            for near, far in (a, b), (b, a):
                graph[near][far] = graph[near].get(far, 0) + (1 if kind == ADDED else -1)
                if not graph[near][far]:
                    del graph[near][far]
        else:
            for option in OPTIONS:
                edges, weights = contract(graph, sums, *option)
                old_edges, old_weights = last.get(option, (edges, weights))
                changed = sum(old_weights.get(label) != it for label, it in weights.items())
                messages[option] += len(edges ^ old_edges) + changed
                last[option] = edges, weights
            closes += kind == CLOSE
            if closes > EPOCHS:
                break
    for (rakes, hops), count in messages.items():
        print(f"{rakes} rakes, {hops} hops: {count / EPOCHS / scale / 1e6:.2f}M messages an epoch")


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]))
