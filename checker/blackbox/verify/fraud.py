"""Alerts, evidence, paths to flagged accounts and exports are what the acknowledged inputs give."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import Any

from .. import inputs
from ..record import Exchange
from . import rings
from .history import History, Violation


def alerts_are_in_order_and_right(history: History) -> Iterator[Violation]:
    heard = history.of_kind("alerts")
    for event in heard:
        epoch = event.ask["epoch"]
        right = _heading(history, epoch) | {"next": None}
        right["rings"] = list(_alerts(history, epoch, event.ask["max_size"]))
        yield from _compare("wrong-alerts", event, right)
    wanted = range(max(history.epoch_of.values(), default=0) + 1 if history.run.fraud else 0)
    if unread := sorted(set(wanted) - {event.ask["epoch"] for event in heard}):
        yield Violation("alerts-unread", f"no node gave the alerts of epochs {unread[:9]}")


def investigations_are_right(history: History) -> Iterator[Violation]:
    for read in history.of_kind("evidence", 200):
        yield from _compare("wrong-evidence", read, _evidence(history, read))
    for read in history.of_kind("flagged", 200):
        epoch = read.ask["epoch"]
        output = history.outputs[epoch]
        flags = Counter(output.get(account, account) for account in history.facts[epoch].flagged)
        ranks = sorted((-len(rings.members(output, ring)), ring) for ring in flags)
        right = [{"ring": str(ring), "size": -size, "flagged": flags[ring]} for size, ring in ranks]
        yield from _compare("wrong-look-up", read, {"epoch": epoch, "rings": right})
    for read in history.of_kind("path", 200):
        if not _is_shortest_to_a_flag(history, read):
            yield Violation("wrong-path", f"node {read.node} gave {read.reply} for {read.ask}")
    for read in history.of_kind("export", 200):
        facts, name = history.facts[read.ask["epoch"]], read.ask["output"]
        rows = {
            "sightings": [(*pair, until) for pair, until in facts.sightings.items()],
            "flags": [(account, 0, 1) for account in facts.flagged],
            "ignored": [(account, 0, 1) for account in facts.ignored],
            "hub_limits": [(0, 0, facts.limit)] if facts.limit else [],
        }
        lines = sorted(inputs.line(name, row) for row in rows[name])
        if (read.reply[0], sorted(read.reply[1:])) != (inputs.HEADERS[name], lines):
            yield Violation("wrong-export", f"{read.ask} gave {read.reply}, not {lines}"[:600])


def _compare(kind: str, read: Exchange, right: dict[str, Any]) -> Iterator[Violation]:
    for name, value in right.items():
        if (found := read.reply[name]) != value:
            yield Violation(
                kind, f"node {read.node}, {read.ask}: {name} is {found}, not {value}"[:900]
            )


def _heading(history: History, epoch: int) -> dict[str, Any]:
    announced = history.first[epoch].data if epoch in history.first else {}
    return {"epoch": epoch} | {
        it: announced[it] for it in ("chain", "closed_at") if it in announced
    }


def _alerts(history: History, epoch: int, max_size: int) -> Iterator[dict[str, Any]]:
    """None of our rings is so large that a list would be cut short."""
    before, after = history.outputs[epoch - 1], history.outputs[epoch]
    were_flagged, flagged = history.facts[epoch - 1].flagged, history.facts[epoch].flagged
    old_rings = [
        rings.members(before, ring) for ring in {before.get(it, it) for it in were_flagged}
    ]
    for ring in sorted({after.get(account, account) for account in flagged.union(*old_rings)}):
        members = set(rings.members(after, ring))
        was = [old for old in old_rings if members.intersection(old)]
        earlier = set[int]().union(*was)
        is_from_large = bool(was) and all(len(old) > max_size for old in was)
        is_left_out = is_from_large and (len(members) > max_size or not members & flagged)
        has_changed = members != set(rings.members(before, ring))
        if members & (were_flagged ^ flagged) or has_changed and not is_left_out:
            lists = {
                "flagged_members": members & flagged,
                "was": {old[0] for old in was},
                "joined": members - earlier,
                "left": earlier - members,
            }
            if cleared := members & (were_flagged - flagged):
                lists["cleared"] = cleared
            counts = {"size": len(members), "flagged": len(members & flagged), "truncated": False}
            yield {"ring": str(ring), **counts, **{name: _ids(ids) for name, ids in lists.items()}}


def _evidence(history: History, read: Exchange) -> dict[str, Any]:
    epoch = read.ask["epoch"]
    facts, members = (
        history.facts[epoch],
        set(rings.members(history.outputs[epoch], read.ask["account"])),
    )
    links = []
    for a, b in filter(members.issuperset, facts.connecting()):
        until = facts.sightings.get((a, b))
        link = {"from": str(a), "to": str(b), "sum": facts.sums.get((a, b), 0)}
        links.append(link | {"until": until and inputs.time_as_text(until)})
    ring = {"ring": str(min(members)), "members": _ids(members), "links": links}
    return _heading(history, epoch) | ring | {"flagged_members": _ids(members & facts.flagged)}


def _is_shortest_to_a_flag(history: History, read: Exchange) -> bool:
    facts = history.facts[read.ask["epoch"]]
    links = {end for a, b in facts.connecting() for end in [(a, b), (b, a)]}
    reached, length = {read.ask["account"]}, 1
    while not reached & facts.flagged:
        if not (further := {b for a, b in links if a in reached} - reached):
            return read.reply["path"] is None
        reached, length = reached | further, length + 1
    path = [int(account) for account in read.reply["path"] or []]
    has_right_ends = path[:1] == [read.ask["account"]] and path[-1] in facts.flagged
    return has_right_ends and len(path) == length and links.issuperset(pairwise(path))


def _ids(accounts: set[int]) -> list[str]:
    return [str(account) for account in sorted(accounts)]
