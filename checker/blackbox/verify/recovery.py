"""Promise 5: how long after each fault the backlog was announced."""

from collections.abc import Iterator
from dataclasses import dataclass
from math import inf
from statistics import median

from ..record import Fault
from .history import History, Violation

_PROMISED = 30
#: However quick epochs were before any fault, one that takes under so many seconds is as usual.
_ON_TIME = 2
_SERVICES = ("status", "account", "members", "feed", "subscribe")


@dataclass
class Recovery:
    """`backlog` runs from the fault's end; `worst` is the longest that any epoch was overdue.

    `until_usual` runs from the fault's end too, until an epoch is as quick as usual. It is None
    if none is before the next fault. `watched` is the time until that, or until the record ends.
    """

    fault: Fault
    backlog: float
    worst: float
    until_usual: float | None
    watched: float


def recoveries(history: History) -> list[Recovery]:
    begins = [fault.begin for fault in history.faults[1:]] + [inf]
    last_heard = max((heard.received for heard in history.first.values()), default=0)
    return [
        Recovery(
            fault,
            _backlog(history, fault),
            max(_waits(history, fault.begin, until).values(), default=0),
            _until_usual(history, fault, until),
            min(until, last_heard) - fault.end,
        )
        for fault, until in zip(history.faults, begins)
    ]


def _backlog(history: History, fault: Fault) -> float:
    """Until all that was due is announced, with an epoch that holds a batch sent after the fault.

    So input must work again too, and up to one period of the figure is just waiting for a close.
    """
    fresh = [
        epoch
        for number, epoch in history.epoch_of.items()
        if history.attempts[number][0].sent > fault.end and history.batches[number].pin is None
    ]
    if not fresh:
        return inf
    epoch = min(fresh)
    while (due := history.due(epoch)) is not None and due <= fault.end:
        epoch += 1
    return history.first[epoch].received - fault.end if epoch in history.first else inf


def _waits(history: History, begin: float, end: float) -> dict[float, float]:
    """How long each epoch took that was due in that time, by when it was announced."""
    return {
        heard.received: heard.received - due
        for epoch, heard in history.first.items()
        if (due := history.due(epoch)) is not None and begin <= due < end
    }


def _until_usual(history: History, fault: Fault, until: float) -> float | None:
    if history.run.period is None:
        return 0
    before = _waits(history, 0, history.faults[0].begin).values()
    usual = max(_ON_TIME, 2 * median(before or [0]))
    waits = _waits(history, fault.end, until)
    return min((at - fault.end for at, wait in waits.items() if wait < usual), default=None)


def stalls_end_within_30_seconds(history: History) -> Iterator[Violation]:
    for recovery in recoveries(history):
        if recovery.backlog > _PROMISED:
            yield Violation(
                "slow-recovery", f"{recovery.backlog:.1f} s after {recovery.fault.name}"
            )
        # A backlog that is carried along for ever has each of its epochs announced in time.
        took = recovery.watched if recovery.until_usual is None else recovery.until_usual
        if took > _PROMISED:
            yield Violation(
                "slow-recovery", f"epochs were still late {took:.1f} s after {recovery.fault.name}"
            )
    # A stall may also begin later, for instance when a node that came back is given workers.
    for epoch, heard in history.first.items():
        if (due := history.due(epoch)) is not None:
            ends = [fault.end for fault in history.faults if fault.begin < heard.received]
            if (wait := heard.received - max([due, *ends])) > _PROMISED:
                yield Violation("slow-recovery", f"epoch {epoch} waited {wait:.1f} s with no fault")
    last_used = max(history.epoch_of.values(), default=None)
    if last_used is None or last_used > history.last_epoch:
        yield Violation(
            "never-announced", f"the last epoch with an acknowledged batch, {last_used}"
        )


def every_surviving_node_serves_again(history: History) -> Iterator[Violation]:
    since = max((fault.end for fault in history.faults), default=0)
    lost = {node for fault in history.faults for node in fault.lost}
    served = {(e.node, e.kind) for e in history.exchanges if e.status == 200 and e.sent > since}
    for node in sorted(set(range(history.run.nodes)) - lost):
        if missing := [kind for kind in _SERVICES if (node, kind) not in served]:
            yield Violation("node-never-served", f"node {node} gave no {missing} after the faults")
