"""One epoch's alerts. They are fetched once it is announced, so they are as final as that."""

from __future__ import annotations

from dataclasses import dataclass
from datetime import datetime
from typing import TYPE_CHECKING

from ._announcements import Announcement
from ._errors import HistoryChanged
from ._failover import Nodes
from ._lists import ALERT, read_page, with_query

if TYPE_CHECKING:
    import pyarrow as pa

#: An alert's lists may take 90 kB, so pages are kept well below the most that a node gives.
PAGE = 1000


@dataclass(frozen=True)
class Alerts:
    """All the alerts of one epoch."""

    epoch: int
    chain: str
    closed_at: datetime | None
    #: Whether a ``load`` was unfinished when the epoch closed, so the rings may hold part of it.
    loading: bool
    #: ``ring, size, flagged, flagged_members, was, joined, left, truncated, cleared``, a row for each alert.
    rings: pa.Table


def of_epoch(nodes: Nodes, heard: Announcement, max_size: int | None) -> Alerts:
    import pyarrow as pa

    pages: list[pa.Table] = []
    after = None
    while not pages or after:
        path = with_query(f"/v1/alerts/{heard.epoch}", max_size=max_size, after=after, limit=PAGE)
        reply = nodes.request("GET", path, accept="application/json; left=once")
        page, after = read_page(reply.data, "rings", ALERT | {"left_as": "int64"})
        places = [place if it is None else it for place, it in enumerate(page["left_as"].to_pylist())]
        left = page["left"].take(pa.array(places, pa.int64()))
        page = page.set_column(page.schema.get_field_index("left"), "left", left).drop(["left_as"])
        if page.schema.metadata[b"chain"].decode() != heard.chain:
            raise HistoryChanged(heard.epoch)
        pages.append(page)
    return Alerts(heard.epoch, heard.chain, heard.closed_at, heard.loading, pa.concat_tables(pages))
