"""Whole outputs, and keeping a copy of one: a snapshot, and then each epoch's changes."""

from __future__ import annotations

import mmap
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass
from datetime import datetime
from typing import TYPE_CHECKING
from urllib.parse import quote

from urllib3.exceptions import HTTPError

from ._announcements import History, Position, parse_time
from ._errors import Error, Rejected, Unavailable
from ._failover import Nodes
from ._lists import dated, with_query
from ._signals import raise_interruption_in

if TYPE_CHECKING:
    import pyarrow as pa

#: So many downloads in a row may break off.
ATTEMPTS = 5
#: A node whose export pauses for so many seconds is taken to have failed.
LONGEST_SILENCE = 30.0
END_OF_STREAM = b"\xff\xff\xff\xff\0\0\0\0"


@dataclass(frozen=True)
class Update:
    """What brings a copy of an output up to one epoch."""

    epoch: int
    chain: str
    closed_at: datetime | None
    #: Whether `rows` replace the copy. Otherwise they are the feed of the epoch after the copy's.
    is_snapshot: bool
    rows: pa.Table


def snapshot(nodes: Nodes, name: str, epoch: int | None, key: int | str | None = None) -> Update:
    """One output, whole or for one key. Its rows lie in a temporary file, so they need not fit in memory."""
    import pyarrow as pa

    path = with_query(f"/v1/outputs/{quote(name, safe='')}", epoch=epoch, key=key)
    for _ in range(ATTEMPTS):
        reply = nodes.request("GET", path, stream=True, accept="application/vnd.apache.arrow.stream")
        with closing(reply), tempfile.TemporaryFile() as file:
            if socket := getattr(reply.connection, "sock", None):
                socket.settimeout(LONGEST_SILENCE)
            try:
                shutil.copyfileobj(reply, file, 1 << 20)
            except HTTPError as error:
                raise_interruption_in(error)
                # The rows come in no order, so there is nowhere to go on from.
                nodes.move_on()
                continue
            file.flush()
            stream = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) if file.tell() else b""
        if stream[-len(END_OF_STREAM) :] != END_OF_STREAM:
            raise Error("the export was cut off, or this is not a Tidewater node")
        epoch, chain = int(reply.headers["tidewater-epoch"]), reply.headers["tidewater-chain"]
        closed_at = reply.headers.get("tidewater-closed-at")
        rows = dated(pa.ipc.open_stream(pa.py_buffer(stream)).read_all(), epoch, closed_at)
        return Update(epoch, chain, parse_time(closed_at), True, rows)
    raise Unavailable(f"the export broke off {ATTEMPTS} times; its epoch may not be held long enough")


def follow(nodes: Nodes, history: History, name: str, last: Position | None) -> Iterator[Update]:
    ids = "string" if "ids" in nodes.request("GET", "/v1/status").json() else "uint64"
    while True:
        if last is None:
            update = snapshot(nodes, name, None)
            last = update.epoch, update.chain
            yield update
            del update  # Its file goes when the caller has done with it.
        try:
            with closing(history.follow(last[0] + 1, last[1], float("inf"))) as announcements:
                for heard in announcements:
                    feed = nodes.request("GET", f"/v1/outputs/{quote(name, safe='')}/changes/{heard.epoch}").data
                    yield Update(heard.epoch, heard.chain, heard.closed_at, False, _table(feed, ids))
        except Rejected as error:
            if error.code != "gone":
                raise
        last = None


def _table(feed: bytes, ids: str) -> pa.Table:
    """Another job's columns stay text, since a guess at their types could round an id."""
    import pyarrow as pa
    from pyarrow import csv

    types = dict.fromkeys(feed[: feed.index(b"\n")].decode().split(","), "string")
    if list(types) == ["kind", "subject", "ring"]:
        types |= {"subject": ids, "ring": ids}
    return csv.read_csv(
        pa.BufferReader(feed),
        parse_options=csv.ParseOptions(newlines_in_values=True),
        convert_options=csv.ConvertOptions(column_types=types),
    )
