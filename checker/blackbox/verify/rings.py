"""The rings job as the documents define it: a union-find, run afresh for each epoch."""

from collections import Counter
from collections.abc import Iterable
from functools import cache

from ..record import Row

WRAP = 2**64
#: The ring of each account whose ring is another account.
Output = dict[int, int]


class Graph:
    def __init__(self) -> None:
        self._sums: Counter[tuple[int, int]] = Counter()

    def apply(self, rows: Iterable[Row]) -> None:
        for a, b, delta in rows:
            link = (min(a, b), max(a, b))
            self._sums[link] += delta
            if self._sums[link] == 0:
                del self._sums[link]

    def output(self) -> Output:
        parent: dict[int, int] = {}

        def root(account: int) -> int:
            while account in parent:
                above = parent[account]
                parent[account] = account = parent.get(above, above)
            return account

        for (a, b), total in self._sums.items():
            if total > 0 and (x := root(a)) != (y := root(b)):
                parent[max(x, y)] = min(x, y)
        return {account: root(account) for account in parent}


@cache
def _mix(x: int) -> int:
    x = (x + 0x9E3779B97F4A7C15) % WRAP
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % WRAP
    x = (x ^ x >> 27) * 0x94D049BB133111EB % WRAP
    return x ^ x >> 31


def digest(output: Output) -> int:
    return sum(_mix(account) * (_mix(ring) | 1) for account, ring in output.items()) % WRAP


def members(output: Output, account: int) -> list[int]:
    ring = output.get(account, account)
    return sorted([ring, *(member for member, its in output.items() if its == ring)])


def fold(before: Output, feed: list[list[str]]) -> Output:
    """Applies an epoch's changes: all renames at once, and then the moves."""
    renames = {int(old): int(new) for kind, old, new in feed if kind == "rename"}
    after = {account: renames.get(ring, ring) for account, ring in before.items()}
    after |= {old: new for old, new in renames.items() if old not in before}
    after |= {int(account): int(ring) for kind, account, ring in feed if kind == "move"}
    return {account: ring for account, ring in after.items() if account != ring}
