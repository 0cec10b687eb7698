"""Promises 1 and 4, as far as the replies to batches and closes show them."""

from collections.abc import Iterator

from ..record import AWAITED, NO_REPLY, Batch, Exchange
from .history import Highest, History, Violation

_IDS_KEPT = 300


def batches_have_one_fate(history: History) -> Iterator[Violation]:
    for number, attempts in history.attempts.items():
        batch = history.batches[number]
        epochs = {put.reply["epoch"] for put in attempts if put.status == 200}
        shut_out = any(put.field("code") == "epoch-closed" for put in attempts)
        refused = all(put.field("outcome") == "refused" for put in attempts)
        if len(epochs) > 1:
            yield Violation("acknowledged-twice", f"{name(batch)} was put in epochs {epochs}")
        if epochs and batch.flaw:
            yield Violation("bad-batch-accepted", f"{name(batch)} has the flaw {batch.flaw}")
        if epochs and shut_out:
            yield Violation("refusal-contradicted", f"{name(batch)} got both 200 and epoch-closed")
        if shut_out and batch.producer == AWAITED:
            yield Violation("closed-too-soon", f"epoch {batch.pin} did not wait for {name(batch)}")
        if batch.pin is not None and epochs - {batch.pin}:
            yield Violation("wrong-epoch", f"{name(batch)} asked for {batch.pin} and got {epochs}")
        if not (epochs or shut_out or refused or batch.flaw):
            yield Violation(
                "never-settled", f"{name(batch)} is unknown after {len(attempts)} tries"
            )


def failures_say_what_became_of_the_batch(history: History) -> Iterator[Violation]:
    for put in history.of_kind("put"):
        if put.status in (200, NO_REPLY):
            continue
        batch = history.batches[put.ask["batch"]]
        if put.field("outcome") not in ("refused", "unknown"):
            yield Violation("no-outcome", f"{name(batch)} got {put.reply}")
        if batch.flaw:
            continue
        if put.status not in (408, 409, 410, 429, 503) or put.field("code") == "batch-conflict":
            yield Violation("good-batch-rejected", f"{name(batch)} got {put.reply}")
        epoch = history.epoch_of.get(batch.number, batch.pin)
        forgettable = history.newest_possible(put.received) - _IDS_KEPT
        if put.status == 410 and (epoch is None or epoch >= forgettable):
            yield Violation("forgotten-early", f"{name(batch)} of epoch {epoch} got {put.reply}")


def closed_epochs_take_nothing_more(history: History) -> Iterator[Violation]:
    closes = [(c.received, c.ask["epoch"]) for c in history.of_kind("close") if c.field("closed")]
    statuses = [(s.received, s.reply["open_epoch"] - 1) for s in history.of_kind("status", 200)]
    closed = Highest(closes + statuses)
    for number, epoch in history.epoch_of.items():
        sent = min(put.sent for put in history.attempts[number])
        if epoch <= max(closed.by(sent), history.announced.by(sent)):
            batch = name(history.batches[number])
            yield Violation("joined-closed-epoch", f"{batch} was first sent after {epoch} closed")
    for close in history.of_kind("close"):
        epoch = close.ask["epoch"]
        if close.status == 200 and epoch > history.last_epoch + 1000:
            yield Violation("closed-ahead", f"node {close.node} closed the far epoch {epoch}")
        if close.status == 409 and epoch <= history.announced.by(close.sent):
            yield Violation("close-refused", f"closing {epoch} again got {close.reply}")


def a_minority_acknowledges_nothing(history: History) -> Iterator[Violation]:
    """A second's margin at each end allows for the time that a cut takes to make or mend."""
    for fault in history.faults:
        for number in history.epoch_of:
            attempts = history.attempts[number]
            if min(put.sent for put in attempts) > fault.begin + 1:
                for put in filter(_is_acknowledgement, attempts):
                    if put.node in fault.cut_off and put.received < fault.end - 1:
                        yield Violation("minority-acknowledged", f"node {put.node}, {fault.name}")


def _is_acknowledgement(put: Exchange) -> bool:
    return put.status == 200


def name(batch: Batch) -> str:
    return f"batch {batch.number} ({batch.producer}/{batch.sequence})"
