"""Counts the dependent hops of solving, and the work in each.

    git apply experiments/solve/trace.patch
    cargo build --release --example measure
    LOCKSTEP=1 TRACE=run.trace target/release/examples/measure identity-skewed 0.1 16 256 4 100
    python3 experiments/solve/hops.py -v run.trace

With LOCKSTEP, each hop waits for the one before, so a step's hop is the length of the chain of
messages that led to it. Without, the totals are those of a free run. Figures are medians over the
later half of the epochs. CPU leaves out serialisation. A tag is a variant of solving's `Message`.
"""

import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median


@dataclass
class Hop:
    """What each worker did in one hop, and was sent by it."""

    micros: Counter[int] = field(default_factory=Counter)
    messages: Counter[int] = field(default_factory=Counter)
    size: Counter[int] = field(default_factory=Counter)
    tags: Counter[int] = field(default_factory=Counter)


Epoch = dict[tuple[int, int], Hop]


def read(path: Path) -> list[Epoch]:
    epochs: dict[int, Epoch] = defaultdict(lambda: defaultdict(Hop))
    for line in path.read_text().splitlines():
        words = line.split()
        epoch, round_, number, worker, micros = map(int, words[:5])
        hop = epochs[epoch][round_, number]
        hop.micros[worker] += micros
        for sent in words[6:]:
            to, tag, messages, size = map(int, sent.split(","))
            hop.messages[to] += messages
            hop.size[to] += size
            hop.tags[tag] += messages
    return [epochs[epoch] for epoch in sorted(epochs)[len(epochs) // 2 :]]


def most(counts: Counter[int]) -> int:
    return max(counts.values(), default=0)


def totals(epoch: Epoch) -> dict[str, float]:
    hops = epoch.values()
    return {
        "hops": sum(bool(hop.tags) for hop in hops),
        "waits": 1 + max(epoch)[0],
        "k messages": sum(hop.messages.total() for hop in hops) / 1e3,
        "MB": sum(hop.size.total() for hop in hops) / 1e6,
        "most to one": max(most(hop.messages) for hop in hops),
        "most kB to one": most(sum((hop.size for hop in hops), Counter())) / 1e3,
        "CPU ms": sum(hop.micros.total() for hop in hops) / 1e3,
        "busiest ms": most(sum((hop.micros for hop in hops), Counter())) / 1e3,
        "path ms": sum(most(hop.micros) for hop in hops) / 1e3,
    }


def show_hops(epoch: Epoch) -> None:
    for key, hop in sorted(epoch.items()):
        counts = {"us": hop.micros, "messages": hop.messages, "bytes": hop.size}
        cells = (f"{k} {median(it.values() or [0]):.0f}/{most(it)}" for k, it in counts.items())
        print(" ", key, "median/most:", *cells, "tags", dict(sorted(hop.tags.items())))


def main() -> None:
    for name in (it for it in sys.argv[1:] if it != "-v"):
        epochs = read(Path(name))
        rows = [totals(epoch) for epoch in epochs]
        print(name, *(f"| {key} {median(row[key] for row in rows):.4g}" for key in rows[0]))
        print("  hops+waits:", *(f"{row['hops']}+{row['waits']}" for row in rows))
        if "-v" in sys.argv:
            show_hops(epochs[-1])


if __name__ == "__main__":
    main()
