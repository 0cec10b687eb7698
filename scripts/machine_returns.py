"""Judges how a run of `machine-bench.py --freeze-at E --thaw-after S` went once the frozen machines were back."""

import itertools
import json
import statistics
from dataclasses import dataclass
from pathlib import Path

# The longest that the return may leave the cluster without an announcement, in seconds.
LONGEST_WAIT = 5
# An epoch is as quick as usual if it takes under this many times the slowest before the fault, or meets the
# target for latency.
USUAL_TIMES = 1.5
TARGET = 0.3
# Latency is usual again from the first of so many such epochs in a row.
IN_A_ROW = 10


@dataclass
class Return:
    """All are seconds. `until_usual` is None if the run ended first."""

    away: float
    longest_wait: float
    until_usual: float | None
    median_afterwards: float | None

    def is_good(self) -> bool:
        return self.longest_wait < LONGEST_WAIT and self.until_usual is not None and self.until_usual <= self.away

    def __str__(self) -> str:
        wait = f"After the return, the longest wait for an announcement was {self.longest_wait:.1f} s"
        if self.until_usual is None:
            return f"{wait}, and latency was not usual again."
        usual = f"latency was usual again after {self.until_usual:.1f} s"
        return f"{wait}, and {usual}, with a median of {self.median_afterwards:.3f} s from then on."


def judge(records: list[Path], freeze_at: int, away: float) -> Return:
    """`records` are the producers'. Each epoch counts as its slowest producer saw it."""
    parts = [map(json.loads, record.read_text().split("\n")[1:-1]) for record in records]
    by_part = [[it["latency_ms"] / 1000 for it in part if "epoch" in it] for part in parts]
    latencies = [max(of_epoch) for of_epoch in zip(*by_part, strict=False)]
    # Epochs fall due a second apart, which makes these times on one clock.
    announced = [epoch + latency for epoch, latency in enumerate(latencies)]
    back_at = announced[freeze_at] + away
    later = [epoch for epoch in range(freeze_at, len(announced)) if announced[epoch] > back_at]
    times = [back_at, *(announced[epoch] for epoch in later)]
    longest_wait = max((second - first for first, second in itertools.pairwise(times)), default=float("inf"))
    # The first half may still be saving the load, and the last three epochs are slowed by taking figures.
    usual = max(TARGET, USUAL_TIMES * max(latencies[freeze_at // 2 : freeze_at - 3]))
    for epoch in later[: max(0, len(later) - IN_A_ROW + 1)]:
        if max(latencies[epoch : epoch + IN_A_ROW]) < usual:
            return Return(away, longest_wait, announced[epoch] - back_at, statistics.median(latencies[epoch:]))
    return Return(away, longest_wait, None, None)
