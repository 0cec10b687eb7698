"""Promises 2 and 3: announcements are in order, never early, never taken back, and right."""

from collections.abc import Iterator
from pathlib import Path

from ..record import NO_REPLY
from . import load_share, rings
from .history import Highest, History, Violation

_FINAL_FIELDS = ("cluster", "digest", "chain", "batches", "changes")


def announcements_come_in_order(history: History) -> Iterator[Violation]:
    expected = {s.ask["stream"]: s.ask["epoch"] for s in history.of_kind("subscribe")}
    for heard in history.announcements:
        epoch, wanted = heard.data["epoch"], expected[heard.stream]
        if epoch != wanted or heard.event_id != f"{epoch}:{heard.data['chain']}":
            detail = f"node {heard.node} sent epoch {epoch} (id {heard.event_id}), not {wanted}"
            yield Violation("out-of-order-announcement", detail)
        expected[heard.stream] = epoch + 1


def announcements_are_final(history: History) -> Iterator[Violation]:
    for heard in history.announcements:
        first = history.first[heard.data["epoch"]]
        if any(heard.data[field] != first.data[field] for field in _FINAL_FIELDS):
            detail = f"node {first.node} said {first.data}, then node {heard.node} {heard.data}"
            yield Violation("retracted-announcement", detail)


def chains_tell_histories_apart(history: History) -> Iterator[Violation]:
    """Each epoch has a chain of its own, and no node lets a subscriber resume on any other.

    That a true chain is accepted is for `announced_epochs_can_be_read_anywhere` to check.
    """
    epoch_of: dict[str, int] = {}
    for epoch, heard in history.first.items():
        if (other := epoch_of.setdefault(heard.data["chain"], epoch)) != epoch:
            yield Violation("repeated-chain", f"epochs {other} and {epoch} have the same chain")
    for asked in history.of_kind("false-chain"):
        is_old = asked.ask["epoch"] < history.newest_possible(asked.received) - 300
        if asked.status not in (NO_REPLY, 409, 429, 503) and not (asked.status == 410 and is_old):
            detail = f"node {asked.node} answered {asked.status} after epoch {asked.ask['epoch']}"
            yield Violation("false-chain-accepted", detail)


def announcements_follow_their_close(history: History) -> Iterator[Violation]:
    """Of an epoch's two votes, our closer sends 0/2 last. A load closes on its schedule."""
    if history.run.period is None:
        return
    closes = [c for c in history.of_kind("close") if c.status != 409 and c.ask["part"] != "1/2"]
    asked = Highest((c.sent, c.ask["epoch"]) for c in closes if c.ask["epoch"] < 10**6)
    newest = history.newest_possible if history.load else asked.by
    for epoch, heard in history.first.items():
        if epoch > newest(heard.received):
            detail = f"node {heard.node} announced epoch {epoch} before anyone asked to close it"
            yield Violation("early-announcement", detail)


def announcements_are_right(history: History, program: Path) -> Iterator[Violation]:
    """Take our share from an epoch's digest and counts, and the load's share must be left."""
    epochs = range(history.last_epoch + 1)
    if unheard := [epoch for epoch in epochs if epoch not in history.first]:
        yield Violation("never-announced", f"nobody heard of epochs {unheard[:9]}")
        return
    said = [history.first[epoch].data for epoch in epochs]
    rest = [(int(said[e]["digest"], 16) - rings.digest(history.outputs[e])) for e in epochs]
    rest = [digest % rings.WRAP for digest in rest]
    load_rows = [0] * len(epochs)
    if history.load:
        load_rows = load_share.rows_by_epoch(program, history.load, len(epochs))
        if complaint := load_share.check_digests(program, history.load, rest):
            yield Violation("wrong-digest", f"less our accounts' share, {complaint}")
    for epoch in epochs:
        if not said[epoch].get("closed_at"):
            yield Violation("no-closing-time", f"{said[epoch]} does not say when it closed")
        ours = history.contents[epoch]
        rows = sum(len(batch.rows) for batch in ours) + load_rows[epoch]
        if not history.load and rest[epoch]:
            yield Violation("wrong-digest", f"{said[epoch]} is not what the batches give")
        if (
            said[epoch]["changes"] != rows
            or not history.load
            and said[epoch]["batches"] != len(ours)
        ):
            detail = f"{said[epoch]}, but {rows} rows were acknowledged ({len(ours)} batches ours)"
            yield Violation("wrong-count", detail)
