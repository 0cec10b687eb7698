"""The rings job's lists, as Arrow tables. Each table's metadata has its epoch and closed_at."""

from __future__ import annotations

import json
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING
from urllib.parse import quote, urlencode

from ._errors import Rejected
from ._failover import Nodes
from ._values import as_id

if TYPE_CHECKING:
    import pyarrow as pa

#: The most that one request may ask for.
LARGEST_PAGE = 10_000
LOOKUPS_AT_A_TIME = 4

#: A body may have 1 MiB.
LARGEST_BODY = 1 << 20

RING = {"ring": "id", "size": "int64", "flagged": "int64"}
#: By the name of a list in a reply, its columns.
COLUMNS = {
    "accounts": {"account": "id", **RING},
    "rings": RING,
    "hubs": {"account": "id", "degree": "int64", "connects": "bool"},
    "links": {"from": "id", "to": "id", "sum": "int64", "until": "time", "keys": "int64"},
}
ALERT = RING | dict.fromkeys(("flagged_members", "was", "joined", "left"), "ids")
ALERT |= {"truncated": "bool", "cleared": "ids"}


def spelled(account: object, name: str = "id") -> str:
    """The text of an id that is asked about. Any other value gets the error that a node gives for a bad id."""
    try:
        return str(as_id(account))
    except TypeError as error:
        raise Rejected(400, "bad-request", f"{name}: {error}") from None


def escaped(account: object) -> str:
    """An id as a part of a path."""
    return quote(spelled(account), safe="").replace(".", "%2E")


def with_query(path: str, **parameters: object) -> str:
    """A path with those of the parameters that are not None."""
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def lookup(
    nodes: Nodes,
    accounts: Iterable[int | str],
    epoch: int | None,
    assuming: Iterable[Iterable[int | str]],
    allow_ids: Iterable[str],
) -> pa.Table:
    import pyarrow as pa

    def page(start: int, count: int = LARGEST_PAGE) -> pa.Table:
        nonlocal epoch
        body = json.dumps({"accounts": ids[start : start + count]} | assumed)
        if len(body) > LARGEST_BODY and (half := count // 2):
            return pa.concat_tables([page(start, half), page(start + half, count - half)])
        try:
            reply = nodes.request("POST", with_query("/v1/lookup", epoch=epoch), json=body.encode())
        except Rejected as error:
            if start and error.code == "bad-request":
                error.args = (f"counting from account {start}: {error}",)
            raise
        found = table(reply.data, "accounts")
        epoch = epoch_of(found)
        return found

    if isinstance(accounts, (str, bytes)) or hasattr(accounts, "columns"):
        raise TypeError("give `lookup` a list of accounts, or one column of a table")
    # A column's own conversion is far quicker than iterating over it.
    ways = (getattr(accounts, name, None) for name in ("to_pylist", "to_list", "tolist"))
    values = next(filter(None, ways), lambda: list(accounts))()
    ids = [spelled(value, f"accounts[{place}]") for place, value in enumerate(values)]
    links = [_spelled_link(link, f"assuming[{place}]") for place, link in enumerate(assuming)]
    # An earlier release refuses even an empty list.
    assumed: dict[str, object] = {"assuming": links} if links else {}
    assumed |= {"allow_ids": allowed} if (allowed := sorted(allow_ids)) else {}
    first = page(0)
    if len(ids) <= LARGEST_PAGE:
        return first
    with ThreadPoolExecutor(LOOKUPS_AT_A_TIME) as pool:
        return pa.concat_tables([first, *pool.map(page, range(LARGEST_PAGE, len(ids), LARGEST_PAGE))])


def _spelled_link(link: Iterable[int | str], name: str) -> list[str]:
    if isinstance(link, (str, bytes, Mapping)) or not isinstance(link, Iterable):
        raise TypeError(f"{name} must be a pair of accounts, as in assuming=[(customer, device)]")
    return [spelled(end, f"{name}[{place}]") for place, end in enumerate(link)]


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
        page, after = read_page(reply.data, path.rpartition("/")[2])
        epoch, left = epoch_of(page), None if left is None else left - len(page)
        found.append(page)
    return pa.concat_tables(found)


def table(reply: bytes, name: str) -> pa.Table:
    """The list with that name in a reply."""
    return read_page(reply, name)[0]


def dated(rows: pa.Table, epoch: int, closed_at: str | None, chain: str | None = None) -> pa.Table:
    known = {"epoch": str(epoch), "closed_at": closed_at, "chain": chain}
    return rows.replace_schema_metadata({name: value for name, value in known.items() if value})


def epoch_of(rows: pa.Table) -> int:
    return int(rows.schema.metadata[b"epoch"])


def read_page(reply: bytes, name: str, columns: dict[str, str] | None = None) -> tuple[pa.Table, str | None]:
    """The list with that name in a reply, and the reply's `next`."""
    import pyarrow as pa

    # Arrow's own reader of JSON refuses a document of more than about a megabyte.
    page = json.loads(reply)
    ids = page.get("ids")
    account = pa.string() if ids else pa.uint64()
    in_json = {"id": pa.string(), "ids": pa.list_(pa.string()), "time": pa.string()}
    wanted = {"id": account, "ids": pa.list_(account), "time": pa.timestamp("ms", "UTC")}
    kinds = [(kind, "int64") for kind in ids["kinds"]] if ids else []

    def schema(types: dict[str, pa.DataType]) -> pa.Schema:
        fields = [(it, types.get(kind, kind)) for it, kind in (columns or COLUMNS[name]).items()]
        has_kinds = kinds and name in ("accounts", "rings")
        fields += [("kinds", pa.struct(kinds))] if has_kinds else []
        return pa.schema(fields + ([("muted", "string")] if name == "accounts" else []))

    rows = pa.Table.from_struct_array(pa.array(page[name], pa.struct(schema(in_json)))).cast(schema(wanted))
    if (place := rows.schema.get_field_index("cleared")) >= 0:
        rows = rows.set_column(place, "cleared", rows["cleared"].fill_null([]))
    if "kinds" in rows.column_names:
        counts = [count.combine_chunks().fill_null(0) for count in rows["kinds"].flatten()]
        filled = pa.StructArray.from_arrays(counts, ids["kinds"])
        rows = rows.set_column(rows.schema.get_field_index("kinds"), "kinds", filled)
    rows = dated(rows, page["epoch"], page["closed_at"], page.get("chain"))
    if page.get("hypothetical"):
        rows = rows.replace_schema_metadata(rows.schema.metadata | {b"hypothetical": b"true"})
    return rows, page.get("next")
