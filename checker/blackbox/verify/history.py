"""A record, indexed, with the outputs that its acknowledged batches must give."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import accumulate
from typing import TypeVar

from ..inputs import milliseconds
from ..record import Announcement, Batch, Event, Exchange, Fault, Load, Run, Trouble
from .facts import Facts
from .rings import Graph, Output

T = TypeVar("T")


@dataclass(frozen=True)
class Violation:
    """`kind` is a short fixed name, such as `lost-batch`."""

    kind: str
    detail: str


class Highest:
    """The highest epoch that some kind of event had named by a given time."""

    def __init__(self, events: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(events)
        self._times = [time for time, _ in ordered]
        self._epochs = [-1, *accumulate((epoch for _, epoch in ordered), max)]

    def by(self, time: float) -> int:
        return self._epochs[bisect_right(self._times, time)]


class History:
    def __init__(self, record: Iterable[Event]) -> None:
        events = list(record)

        def every(kind: type[T]) -> list[T]:
            return [event for event in events if isinstance(event, kind)]

        (self.run,) = every(Run)
        self.load = next(iter(every(Load)), None)
        self.batches = {batch.number: batch for batch in every(Batch)}
        self.exchanges = every(Exchange)
        self.announcements = every(Announcement)
        self.faults = sorted(every(Fault), key=lambda fault: fault.begin)
        self.troubles = every(Trouble)
        self.attempts: dict[int, list[Exchange]] = defaultdict(list)
        for put in self.of_kind("put"):
            self.attempts[put.ask["batch"]].append(put)
        #: The first announcement of each epoch that any client received.
        self.first: dict[int, Announcement] = {}
        for heard in sorted(self.announcements, key=lambda heard: heard.received):
            self.first.setdefault(heard.data["epoch"], heard)
        self.last_epoch = max(self.first, default=-1)
        self.announced = Highest((heard.received, epoch) for epoch, heard in self.first.items())
        self._compute_outputs()

    def _compute_outputs(self) -> None:
        #: The epoch of each acknowledged batch, and the batches of each epoch.
        self.epoch_of: dict[int, int] = {}
        self.contents: dict[int, list[Batch]] = defaultdict(list)
        for put in self.of_kind("put", 200):
            if put.ask["batch"] not in self.epoch_of:
                self.epoch_of[put.ask["batch"]] = put.reply["epoch"]
                self.contents[put.reply["epoch"]].append(self.batches[put.ask["batch"]])
        graph = Graph()
        self.outputs: dict[int, Output] = {-1: {}}
        self.facts = {-1: Facts()}
        dated = [read.reply for read in self.exchanges if read.field("closed_at")]
        dated += [heard.data for heard in self.first.values() if heard.data.get("closed_at")]
        closed_at = {reply["epoch"]: milliseconds(reply["closed_at"]) for reply in dated}
        # A reader may be told of a few epochs more than any subscriber stayed for.
        for epoch in range(self.last_epoch + 100):
            if self.run.fraud:
                facts = self.facts[epoch - 1].after(self.contents[epoch], closed_at.get(epoch, 0))
                self.facts[epoch], self.outputs[epoch] = facts, facts.output()
                continue
            graph.apply(row for batch in self.contents[epoch] for row in batch.rows)
            self.outputs[epoch] = (
                graph.output() if self.contents[epoch] else self.outputs[epoch - 1]
            )

    def of_kind(self, kind: str, status: int | None = None) -> list[Exchange]:
        return [e for e in self.exchanges if e.kind == kind and status in (None, e.status)]

    def due(self, epoch: int) -> float | None:
        """When the epoch was to be closed, if there was a schedule."""
        if self.run.period is None or 0 not in self.first:
            return None
        return self.first[0].received + epoch * self.run.period

    def newest_possible(self, time: float) -> int:
        """No node can have announced more than this, whether or not we had heard of it."""
        if self.run.period is None or 0 not in self.first:
            return self.announced.by(time + 5)
        # The load starts its schedule from its own copy of the announcement, a moment from ours.
        return int((time + 0.25 - self.first[0].received) / self.run.period)
