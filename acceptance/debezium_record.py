"""What a table's links must be at any offsets of its topic, worked out apart from the connector.

It remembers every change, so it knows a repeat by having seen it. Each row's `payer` is its key's first id.
"""

import json
from collections.abc import Iterable
from typing import Any, NamedTuple

from backup_sites import Site

Pair = tuple[int, int]
PLACE = ("txId", "lsn", "gtid", "file", "pos", "row")


class Event(NamedTuple):
    read_at: int
    partition: int
    offset: int
    key: int | None
    pair: Pair | None
    op: str
    snapshot: str
    # Where it was logged. A snapshot's row has no such place.
    place: tuple[str, int] | None


def look(site: Site) -> tuple[int, set[Pair]]:
    """Closes an epoch, and gives its links."""
    client = site.client()
    client.close(epoch := client.status()["open_epoch"])
    rows = client.export("keyed_links", client.wait_for(epoch).epoch).to_pylist()
    return epoch, {(min(it["from"], it["to"]), max(it["from"], it["to"])) for it in rows if it["to"] is not None}


def bare(text: bytes) -> dict[str, Any]:
    value: dict[str, Any] = json.loads(text)
    return value.get("payload", value)


class Record:
    def __init__(self, records: Iterable[tuple[int, int, bytes | None, bytes | None]]) -> None:
        """Each of the `records` is its partition, offset, key and value."""
        found = [(bare(value), it, at, key) for it, at, key, value in records if value]
        self.events, self.repeats, seen = list[Event](), 0, set[object]()
        for value, partition, offset, key in sorted(found, key=lambda it: it[0]["ts_ns"]):
            source, after, op = value["source"], value["after"], value["op"]
            pair = after and (after["payer"], after["payee"])
            place = None if op == "r" else (source.get("file", ""), source.get("pos") or source["lsn"])
            event = Event(
                value["ts_ns"], partition, offset, key and bare(key)["id"], pair, op, source["snapshot"] or "", place
            )
            name = (*map(source.get, PLACE), op, event.key, pair)
            if op == "r" or name not in seen:
                self.events.append(event)
            else:
                self.repeats += 1
            seen.add(name)

    def at(self, offsets: list[int]) -> tuple[set[Pair], set[Pair]]:
        """The links that an epoch with these `offsets` must have, and those that it may."""
        rows, began, floor, cut = dict[int | None, Event](), 0, 0, ("", 0)
        for event in self.events:
            began = event.read_at if event.snapshot.startswith("first") else began
            if event.offset >= offsets[event.partition]:
                continue
            # A crash can lose what a slow partition was owed. That then first comes after a later truncation.
            if event.op == "t" and event.place:
                cut = max(cut, event.place)
                rows = {key: it for key, it in rows.items() if it.place and it.place > event.place}
            elif not event.place or event.place > cut:
                rows[event.key] = event
            floor = began if event.snapshot.startswith("last") else floor
        held = [(it.pair, it.read_at) for it in rows.values() if it.pair]
        # A snapshot's threads may read some rows before the one that is marked as its first.
        return {pair for pair, at in held if at >= floor}, {pair for pair, _ in held}
