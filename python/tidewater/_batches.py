"""Sending one batch under one id."""

import json
from typing import Any
from urllib.parse import quote

from ._doubts import BatchId
from ._errors import Error
from ._failover import Nodes
from ._lists import with_query
from ._rows import Content


class Acknowledged(int):
    """The epoch that holds a batch."""

    #: What became of its events, if it had those.
    counts: dict[str, Any] | None


def put(
    nodes: Nodes, input: str, batch_id: BatchId, epoch: int | None, content: Content, follows: str | None = None
) -> Acknowledged:
    """Send a batch until it is acknowledged, and return its epoch."""
    producer, sequence = batch_id
    path = f"/v1/inputs/{quote(input, safe='')}/batches/{quote(producer, safe='')}/{sequence}"
    reply = nodes.put(content.at(with_query(path, epoch=epoch, follows=follows)), producer, epoch, content)
    try:
        body = json.loads(reply.data)
        acknowledged = Acknowledged(body["epoch"])
        acknowledged.counts = body.get("counts")
        return acknowledged
    except (KeyError, TypeError, ValueError) as error:
        raise Error("cannot read the reply; is this a Tidewater node?") from error
