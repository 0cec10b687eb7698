"""Sending a table that is too large for one batch.

An empty batch takes the table's id first. The pieces then go in order, from a producer that is
named for that id. So a second call with the id applies only the pieces that are missing.
"""

import hashlib
import json
from collections.abc import Sequence
from urllib.parse import quote

from ._doubts import SentId
from ._errors import Error, Refused, Rejected, Unknown
from ._failover import Nodes
from ._rows import Content


def check(nodes: Nodes, input: str, pieces: Sequence[Content]) -> None:
    """Raise `Refused` unless the cluster would take every row."""
    rows = 0
    for piece in pieces:
        path = f"/v1/inputs/{quote(input, safe='')}/check?rows_before={rows}"
        try:
            rows += json.loads(nodes.put(path, "", None, piece).data)["rows"]
        except Error as error:
            raise Refused(str(error)) from error


def send(nodes: Nodes, table: SentId, epoch: int | None, is_same_table: bool) -> int:
    """Send every piece, and return an epoch that is no earlier than any of theirs.

    A piece whose id is forgotten was applied, since a later one was sent only after that. It counts
    only if this `is_same_table` as the one that was first sent under the id.
    """
    producer = "table-" + hashlib.sha256(f"{table[0]}/{table[1]}".encode()).hexdigest()[:32]
    path = f"/v1/inputs/{quote(table.input, safe='')}/batches/{producer}"
    query, joined = "" if epoch is None else f"?epoch={epoch}", None
    try:
        for number, piece in enumerate(table.content.pieces if table.content else ()):
            try:
                reply = nodes.put(f"{path}/{number}{query}", producer, epoch, piece)
                joined = json.loads(reply.data)["epoch"]
            except Rejected as error:
                if not (is_same_table and error.code == "gone"):
                    raise
        if joined is None:
            joined = nodes.request("GET", "/v1/status").json()["announced_epoch"]
    except Error as error:
        raise Unknown(Error(f"only part of the table may be applied: {error}"), table) from error
    return int(joined)
