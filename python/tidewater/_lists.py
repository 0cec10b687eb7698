"""The rings job's lists, as Arrow tables. Each table's metadata has its epoch and closed_at."""

from __future__ import annotations

import json
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING
from urllib.parse import urlencode

from ._errors import Rejected
from ._failover import Nodes

if TYPE_CHECKING:
    import pyarrow as pa

#: The most that one request may ask for.
LARGEST_PAGE = 10_000
LOOKUPS_AT_A_TIME = 4

#: By the name of a list in a reply, its columns. Ids come as strings.
COLUMNS = {
    "accounts": {"account": "string", "ring": "string", "size": "int64"},
    "rings": {"ring": "string", "size": "int64"},
    "hubs": {"account": "string", "degree": "int64", "connects": "bool"},
    "links": {"from": "string", "to": "string", "sum": "int64"},
}


def with_query(path: str, **parameters: object) -> str:
    """A path with those of the parameters that are not None."""
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def lookup(nodes: Nodes, accounts: Iterable[int | str], epoch: int | None) -> pa.Table:
    import pyarrow as pa

    def page(start: int) -> pa.Table:
        body = json.dumps({"accounts": list(map(str, ids[start : start + LARGEST_PAGE]))})
        try:
            reply = nodes.request("POST", with_query("/v1/lookup", epoch=epoch), json=body.encode())
        except Rejected as error:
            if start and error.code == "bad-request":
                error.args = (f"counting from account {start}: {error}",)
            raise
        return table(reply.data, "accounts")

    if isinstance(accounts, (str, bytes)) or hasattr(accounts, "columns"):
        raise TypeError("give `lookup` a list of accounts, or one column of a table")
    # A column's own conversion is far quicker than iterating over it.
    ways = (getattr(accounts, name, None) for name in ("to_pylist", "to_list", "tolist"))
    ids = next(filter(None, ways), lambda: list(accounts))()
    first = page(0)
    epoch = epoch_of(first)
    with ThreadPoolExecutor(LOOKUPS_AT_A_TIME) as pool:
        return pa.concat_tables([first, *pool.map(page, range(LARGEST_PAGE, len(ids), LARGEST_PAGE))])


def pages(
    nodes: Nodes, path: str, epoch: int | None, limit: int | None = None, **filters: object
) -> pa.Table:
    """The first `limit` rows of the list at `path`, or all of them."""
    import pyarrow as pa

    found: list[pa.Table] = []
    after, left = None, limit
    while not found or (after and left != 0):
        size = LARGEST_PAGE if left is None else left
        reply = nodes.request("GET", with_query(path, epoch=epoch, after=after, limit=size, **filters))
        page, after = _page(reply.data, path.rpartition("/")[2])
        epoch, left = epoch_of(page), None if left is None else left - len(page)
        found.append(page)
    return pa.concat_tables(found)


def table(reply: bytes, name: str) -> pa.Table:
    """The list with that name in a reply."""
    return _page(reply, name)[0]


def dated(rows: pa.Table, epoch: int, closed_at: str | None) -> pa.Table:
    when = {"closed_at": closed_at} if closed_at else {}
    return rows.replace_schema_metadata({"epoch": str(epoch), **when})


def epoch_of(rows: pa.Table) -> int:
    return int(rows.schema.metadata[b"epoch"])


def _page(reply: bytes, name: str) -> tuple[pa.Table, str | None]:
    import pyarrow as pa
    from pyarrow import json as arrow_json

    columns = COLUMNS[name].items()
    items = pa.list_(pa.struct(list(columns)))
    fields = {"epoch": "int64", "closed_at": "string", "next": "string", name: items}
    page = arrow_json.read_json(
        pa.BufferReader(reply),
        arrow_json.ReadOptions(use_threads=False, block_size=len(reply) + 1),
        arrow_json.ParseOptions(pa.schema(fields.items()), unexpected_field_behavior="ignore"),
    )
    types = pa.schema((column, kind.replace("string", "uint64")) for column, kind in columns)
    rows = pa.Table.from_struct_array(page[name].chunk(0).flatten()).cast(types)
    epoch, closed_at, after = (page[field][0].as_py() for field in ("epoch", "closed_at", "next"))
    return dated(rows, epoch, closed_at), after
