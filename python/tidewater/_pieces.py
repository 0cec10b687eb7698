"""Sending a table that is too large for one batch.

An empty batch takes the table's id first. The pieces then go in order, from a producer that is
named for that id. So a second call with the id applies only the pieces that are missing.
An empty piece comes last, so that a shorter or longer table conflicts with them.

The cluster soon forgets what a piece held, and the second call may have other rows. So each batch that
is acknowledged is followed by an empty *witness*, whose producer is named for the whole table's bytes.
A forgotten batch counts as applied only if it has its witness, or the cluster says that its rows are the same.
"""

import hashlib
import json
from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from typing import Any
from urllib.parse import quote, urlencode

from ._batches import put
from ._doubts import SentId
from ._errors import Error, Refused, Rejected
from ._failover import Nodes
from ._rows import Content
from ._session import is_made_up


def check(nodes: Nodes, input: str, pieces: Sequence[Content]) -> dict[str, Any] | None:
    """Raise `Refused` unless the cluster would take every row. If they are events, says what would become of them."""
    rows, totals, missing, bad = 0, Counter[str](), Counter[str](), Counter[str]()
    for piece in pieces:
        path = f"/v1/inputs/{quote(input, safe='')}/check?rows_before={rows}"
        try:
            reply = json.loads(nodes.put(piece.at(path), "", None, piece).data)
        except Error as error:
            raise Refused(str(error)) from error
        counts = reply.get("counts", {})
        rows += counts.get("events", reply["rows"])
        missing.update(counts.pop("missing_ids", {}))
        bad.update(counts.pop("bad_ids", {}))
        totals.update(counts)
    return {**totals, "missing_ids": dict(missing)} | ({"bad_ids": dict(bad)} if bad else {}) if totals else None


class LargeTable:
    """One call's work on a table in pieces."""

    def __init__(self, nodes: Nodes, batch_id: SentId, content: Content) -> None:
        self._nodes, self._id, self._pieces = nodes, batch_id, content.pieces
        self._empty = replace(content, pieces=())
        name = hashlib.sha256(f"{batch_id[0]}/{batch_id[1]}".encode())
        self._producer = f"table-{name.hexdigest()[:32]}"
        # The input's other senders can read the mark, and must learn no secret producer's name from it.
        is_secret = is_made_up(batch_id[0])
        label = f"table-{hashlib.sha256(name.digest()).hexdigest()[:32]}" if is_secret else self._producer
        self._mark_name = f"loading-{label}@{batch_id.input}"
        self._mark_text = "a table from Python" + ("" if is_secret else f", with the id {batch_id[0]}/{batch_id[1]}")
        for piece in self._pieces:
            name.update(hashlib.sha256(piece.body + piece.query.encode()).digest())
        self._witness = f"table-{name.hexdigest()[:32]}"

    def take_id(self, epoch: int | None) -> None:
        """Send the empty batch that has the table's own id."""
        self._step(0, self._id, epoch, self._empty)

    def send(self, epoch: int | None) -> int | None:
        """Send every piece, and return an epoch that is no earlier than any of theirs.

        If `epoch` closes without the first piece, none is sent, and this returns None. If it closes later,
        it says `loading`, and the rest join later epochs, since the first cannot be taken back.
        """
        is_own_mark = epoch is not None and not self._read_mark()["bookmarks"]
        if epoch is not None:
            self._mark(1, self._mark_text)
        try:
            joined = self._send_pieces(epoch)
        except Rejected as error:
            # The id has this piece already, so this call has applied none.
            if is_own_mark and error.code in ("batch-conflict", "gone"):
                self._mark(2, "")
            raise
        # An earlier call with this id may have set it.
        self._mark(2, "")
        return joined

    def _send_pieces(self, epoch: int | None) -> int | None:
        joined, begun = None, self._nodes.request("GET", "/v1/status").json()["open_epoch"]
        for number, piece in enumerate(replace(it, begun=begun) for it in self._pieces):
            try:
                joined = self._step(number + 1, (self._producer, number), epoch, piece)
            except Rejected as error:
                if error.code != "epoch-closed":
                    raise
                if number == 0:
                    return None
                epoch = None
                joined = self._step(number + 1, (self._producer, number), epoch, piece)
        self._step(len(self._pieces) + 1, (self._producer, len(self._pieces)), None, self._empty)
        return int(self._nodes.request("GET", "/v1/status").json()["announced_epoch"]) if joined is None else joined

    def _step(self, step: int, batch_id: tuple[str, int], epoch: int | None, content: Content) -> int | None:
        """Have these very rows applied under this id. Returns their epoch, unless that is forgotten."""
        joined: int | None = None
        follows = None
        try:
            joined = put(self._nodes, self._id.input, batch_id, epoch, content)
        except Rejected as error:
            if error.code != "gone":
                raise
            # A batch that follows itself is taken only if it has been before.
            forgotten, follows = error, None if error.same_rows else f"{self._witness}/{step}"
        try:
            put(self._nodes, self._id.input, (self._witness, step), None, self._empty, follows)
        except Error as error:
            code = error.code if isinstance(error, Rejected) else None
            if code == "batch-ahead":
                raise forgotten from None
            if code != "gone":
                raise
        return joined

    def _mark(self, version: int, value: str) -> None:
        """While this bookmark has a value, the epochs that close say `loading`."""
        query = urlencode({"name": self._mark_name, "version": version, "value": value})
        # A node that this call gives up on may yet apply its copy, after the mark has ended.
        if (deletions := self._read_mark().get("deletions")) is not None:
            query += f"&deletions={deletions}"
        self._nodes.request("POST", f"/v1/bookmarks?{query}")

    def _read_mark(self) -> dict[str, object]:
        query = urlencode({"prefix": self._mark_name})
        return dict(self._nodes.request("GET", f"/v1/bookmarks?{query}").json())
