"""What all the inputs add up to when an epoch has ended, as the documents define it."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from ..record import Batch, Row
from .rings import Graph, Output

Pair = tuple[int, int]


@dataclass
class Facts:
    sums: dict[Pair, int] = field(default_factory=dict)
    sightings: dict[Pair, int] = field(default_factory=dict)
    flagged: set[int] = field(default_factory=set)
    ignored: set[int] = field(default_factory=set)
    limit: int = 0

    def after(self, batches: list[Batch], closed_at: int) -> "Facts":
        rows: dict[str, list[Row]] = defaultdict(list)
        for batch in batches:
            rows[batch.input] += batch.rows
        sums, sightings = dict(self.sums), dict(self.sightings)
        for pair, _ in _by_pair(rows["unlinks"]):
            sums.pop(pair, None)
            sightings.pop(pair, None)
        for pair, delta in _by_pair(rows["links"]):
            sums[pair] = sums.get(pair, 0) + delta
        for pair, until in _by_pair(rows["sightings"]):
            sightings[pair] = max(sightings.get(pair, 0), until)
        return Facts(
            {pair: total for pair, total in sums.items() if total},
            {pair: until for pair, until in sightings.items() if closed_at < until},
            _marked(self.flagged, rows["flags"]),
            _marked(self.ignored, rows["ignored"]),
            max((limit for _, _, limit in rows["hub_limits"]), default=self.limit),
        )

    def connecting(self) -> list[Pair]:
        """The links that connect, in order."""
        links = {pair for pair, total in self.sums.items() if total > 0} | set(self.sightings)
        degrees = Counter(account for pair in links for account in pair)
        hubs = {account for account, degree in degrees.items() if degree > self.limit > 0}
        return sorted(filter((hubs | self.ignored).isdisjoint, links))

    def output(self) -> Output:
        graph = Graph()
        graph.apply((a, b, 1) for a, b in self.connecting())
        return graph.output()


def _by_pair(rows: list[Row]) -> list[tuple[Pair, int]]:
    return [((min(a, b), max(a, b)), last) for a, b, last in rows if a != b]


def _marked(before: set[int], rows: list[Row]) -> set[int]:
    return before - {row[0] for row in rows} | {account for account, _, value in rows if value}
