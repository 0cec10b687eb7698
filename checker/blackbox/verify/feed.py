"""Every reply from the feed leads to the right output. If not, markers name the batch."""

from collections.abc import Iterator

from .. import accounts
from ..record import Batch
from . import rings
from .history import History, Violation
from .input import name


def the_feed_leads_to_each_output(history: History) -> Iterator[Violation]:
    feeds = history.of_kind("feed", 200)
    ours = {str(a) for batch in history.batches.values() for row in batch.rows for a in row[:2]}
    for feed in feeds:
        epoch, (header, *rows) = feed.ask["epoch"], feed.reply
        kinds = [kind for kind, _, _ in rows]
        in_order = ["rename"] * kinds.count("rename") + ["move"] * kinds.count("move")
        if header != ["kind", "subject", "ring"] or kinds != in_order:
            yield Violation("malformed-feed", f"node {feed.node}, epoch {epoch}")
            continue
        if history.load:  # Now and then one of its random ids looks like one of ours.
            rows = [row for row in rows if ours.intersection(row[1:])]
        found, right = rings.fold(history.outputs[epoch - 1], rows), history.outputs[epoch]
        if found != right:
            wrong = sorted({account for account, _ in found.items() ^ right.items()})
            yield from _blame(history, epoch, found, wrong)
            yield Violation("wrong-feed", f"node {feed.node}, epoch {epoch}, accounts {wrong[:5]}")
    wanted = range(1 if history.load else 0, max(history.epoch_of.values(), default=0) + 1)
    if unread := sorted(set(wanted) - {feed.ask["epoch"] for feed in feeds}):
        yield Violation("feed-unread", f"no node gave the changes of epochs {unread[:9]}")


def _blame(
    history: History, epoch: int, found: rings.Output, wrong: list[int]
) -> Iterator[Violation]:
    for number in {accounts.marked_batch(account) for account in wrong}:
        if number in history.batches:
            batch = history.batches[number]
            present = [found.get(b) == a for a, b, _ in accounts.marker_rows(number, 1)]
            yield Violation(
                _fate(history, batch, epoch, present), f"{name(batch)} in epoch {epoch}"
            )


def _fate(history: History, batch: Batch, epoch: int, present: list[bool]) -> str:
    if any(present) and not all(present):
        return "half-applied-batch"
    if not any(present):
        return "lost-batch"
    if batch.number not in history.epoch_of:
        return "refused-batch-applied"
    # Its links outlived the batch that takes them away, unless that batch is the one at fault.
    return "doubly-applied-batch" if history.epoch_of[batch.number] < epoch else "misplaced-batch"
