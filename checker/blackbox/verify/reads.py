"""Look-ups and status never give a wrong answer, and refuse only for a documented reason."""

from collections.abc import Iterator

from ..record import Exchange
from . import rings
from .history import History, Violation

_KEPT = {"account": 20, "members": 20, "feed": 300, "subscribe": 300}
_KEPT |= {"evidence": 20, "path": 20, "flagged": 20, "export": 20, "follow-alerts": 300}


def look_ups_match_the_output(history: History) -> Iterator[Violation]:
    for read in history.of_kind("account", 200) + history.of_kind("members", 200):
        epoch = read.reply["epoch"] if read.ask["epoch"] is None else read.ask["epoch"]
        members = rings.members(history.outputs[epoch], read.ask["account"])
        right = {"epoch": epoch, "ring": str(members[0]), "size": len(members)}
        if history.run.fraud:
            right["flagged"] = len(history.facts[epoch].flagged.intersection(members))
        whole = True
        if read.kind == "members":
            left = [str(member) for member in members if member > int(read.ask["after"] or -1)]
            right["members"] = left[: read.ask["limit"]]
            whole = read.reply["next"] is not None or len(left) <= read.ask["limit"]
        if not whole or any(read.reply[field] != value for field, value in right.items()):
            yield Violation("wrong-look-up", f"{_described(read)}, not {right}"[:600])


def announced_epochs_can_be_read_anywhere(history: History) -> Iterator[Violation]:
    for read in history.exchanges:
        if read.kind not in _KEPT or read.status in (0, 200, 429, 503):
            continue
        epoch = read.ask["epoch"]
        if epoch is not None:
            not_yet = read.status == 404 and epoch > history.announced.by(read.sent)
            old = epoch < history.newest_possible(read.received) - _KEPT[read.kind]
            if not_yet or read.status == 410 and old:
                continue
        yield Violation("unreadable-epoch", _described(read))


def no_node_goes_back_in_time(history: History) -> Iterator[Violation]:
    """Each node has a single reader, so these exchanges are in the order that it answered them."""
    latest: dict[int, int] = {}
    for read in history.exchanges:
        if read.status == 200 and read.kind == "status":
            epoch = -1 if read.reply["announced_epoch"] is None else read.reply["announced_epoch"]
            if epoch >= read.reply["open_epoch"]:
                yield Violation(
                    "early-announcement", f"node {read.node} has announced open {epoch}"
                )
        elif read.status == 200 and read.kind == "account" and read.ask["epoch"] is None:
            epoch = read.reply["epoch"]
        else:
            continue
        if epoch < latest.get(read.node, -1):
            detail = f"node {read.node}'s latest epoch went from {latest[read.node]} to {epoch}"
            yield Violation("retracted-announcement", f"{detail} at {read.received:.1f}")
        latest[read.node] = epoch


def it_is_one_sound_cluster(history: History) -> Iterator[Violation]:
    ids = {exchange.cluster for exchange in history.exchanges if exchange.status == 200}
    if len(ids | {heard.data["cluster"] for heard in history.announcements}) != 1:
        yield Violation("cluster-changed", f"replies came from {ids}")
    for exchange in history.exchanges:
        if exchange.status == 500:
            yield Violation("internal-error", _described(exchange))
    for trouble in history.troubles:
        yield Violation("trouble", f"at {trouble.at:.1f}: {trouble.text}")


def _described(read: Exchange) -> str:
    return f"at {read.sent:.1f}, node {read.node} answered {read.kind} {read.ask} with {read.reply}"
