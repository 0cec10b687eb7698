"""Drawn tables, mappings and conditions give DuckDB's links by every way in, or one refusal from all."""

import json
import random
from collections.abc import Callable
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import duckdb
import numpy
import polars
import pyarrow as pa
import pyarrow.csv
import pytest
import tidewater
from connector import wait_for_round
from loader import Loader, as_feather, as_parquet, as_stream

NOON = datetime(2026, 2, 28, 12, tzinfo=UTC)
NEAR_NOON = [timedelta(microseconds=it) for it in (0, -1, 1, 400, -400, 999_999)]
NEAR_NOON += [timedelta(hours=12, microseconds=it) for it in (0, -1, -400, 1)] + [
    timedelta(days=9),
    timedelta(days=-40),
]
TIMES = ["'2026-02-28 12:00'", "'2026-02-28T13:00:00+01:00'", "'2026-3-1'", "'2026-02-28 23:59:59.999999'"]
TIMES += ["'2026-02-28 12:00:00 UTC'", "TIMESTAMPTZ '2026-02-28 12:00:00.0004'"]
#: Each column's type, its values, and what a condition compares it with.
COLUMNS: dict[str, tuple[pa.DataType, list[Any], list[str]]] = {
    "cents": (pa.int32(), [0, -5, 99, 500, 1000, 12000], ["0", "500", "99.5", "-5", "1e3", "big"]),
    "big": (pa.int64(), [0, 500, 2**53, 2**53 + 1], [str(2**53 + 1), "500"]),
    "score": (pa.float32(), [0.0, 0.1, 0.3, 0.7, 0.9, 5.0], ["0.7", "0.1", "0", "5"]),
    "rate": (pa.float64(), [0.0, 0.1, 1e-7, 2.5, 1e21], ["0.1", "2.5", "0", "1e-7"]),
    "price": (
        pa.decimal128(12, 2),
        [Decimal(it) for it in ("0.00", "9.90", "10.00", "100.05")],
        ["9.9", "10", "cents"],
    ),
    "ts": (pa.timestamp("us", "UTC"), [NOON + it for it in NEAR_NOON], TIMES),
    "day": (pa.date32(), [date(2026, 2, 28), date(2026, 3, 1), date(2026, 10, 9)], ["'2026-3-1'", "DATE '2026-02-28'"]),
    "is_test": (pa.bool_(), [True, False], ["true", "false"]),
    "risk": (pa.string(), ["high", "low", "unknown", "none", "é", "a,b"], ["'high'", "'unknown'", "'m'", "'é'"]),
    "code": (pa.string(), ["00", "0", "05", "10", "A1"], ["TEXT '00'", "TEXT '05'", "TEXT '1'"]),
    "card.expires": (
        pa.timestamp("us", "UTC"),
        [datetime(9999, 12, 31, tzinfo=UTC), NOON, datetime(1500, 1, 1, tzinfo=UTC)],
        ["'2026-01-01'", "ts"],
    ),
}
MEMOS = ["Deleted", "REMOVE!", "-D", "rent", "customer", "device.id", None]
#: Conditions that no way in can answer, with a word of the refusal.
REFUSED = {
    "cents >= '500'": "without quotes",
    "ts < '28/02/2026'": "plain text",
    "day = '01/03/2026'": "plain text",
    "risk > 5": "a number",
    "cents < ts": "like the column",
    "cnets > 5": "cnets",
}


def draw_table(draw: random.Random, rows: int = 40) -> pa.Table:
    def column(kind: pa.DataType, values: list[Any]) -> pa.Array:
        return pa.array([values[0], *(draw.choice([*values, None]) for _ in range(rows - 1))], kind)

    def nested(name: str, field: pa.Array) -> pa.Array:
        is_null = [False, *(draw.random() < 0.1 for _ in range(rows - 1))]
        return pa.StructArray.from_arrays([field], [name], mask=pa.array(is_null))

    columns = {name: column(kind, values) for name, (kind, values, _) in COLUMNS.items()}
    columns["card"] = nested("expires", columns.pop("card.expires"))
    columns["customer"] = pa.array(range(1, rows + 1)).cast(draw.choice([pa.int64(), pa.uint8(), pa.string()]))
    devices = draw.choice([(pa.string(), ["d1", "unknown", "0", 'a"b', "é"]), (pa.int64(), [7, 0, 2**53 + 1])])
    columns["device"] = nested("id", column(*devices))
    columns["memo"] = column(pa.string(), MEMOS)
    return pa.table(dict(draw.sample(list(columns.items()), len(columns))))


def draw_condition(draw: random.Random, depth: int = 2) -> str:
    if depth and draw.random() < 0.7:
        terms = f" {draw.choice(['AND', 'OR'])} ".join(draw_condition(draw, depth - 1) for _ in range(2))
        return f"{draw.choice(['', '', 'NOT '])}({terms})"
    name = draw.choice(list(COLUMNS))
    one, other = (draw.choice(COLUMNS[name][2]) for _ in range(2))
    forms = [f"{name} {sign} {one}" for sign in ("=", "<>", "<", "<=", ">", ">=")]
    forms += [f"{name} IS NULL", f"{name} IS NOT NULL", f"{name} IN ({one}, {other})"]
    return draw.choice([*forms, f"{name} BETWEEN {one} AND {other}", f"{one} < {name}"])


def duckdbs_links(table: pa.Table, where: str, nulls: list[str]) -> set[tuple[str, str]]:
    with duckdb.connect() as database:
        database.execute("SET TimeZone = 'UTC'").register("events", table)
        found = database.execute(f"SELECT customer::TEXT, device.id::TEXT FROM events WHERE {where}").fetchall()
    return {it for it in found if it[1] not in [None, *nulls]}


def as_dicts(table: pa.Table) -> list[dict[str, Any]]:
    return [it | {"score": it["score"] and numpy.float32(it["score"])} for it in table.to_pylist()]


def as_lines(table: pa.Table, has_nulls: bool) -> bytes:
    def spelled(it: Any) -> Any:
        return float(str(it)) if isinstance(it, (Decimal, numpy.float32)) else it.isoformat()

    rows = ({name: it for name, it in row.items() if has_nulls or it is not None} for row in as_dicts(table))
    return "".join(json.dumps(it, default=spelled) + "\n" for it in rows).encode()


def as_csv(table: pa.Table) -> bytes:
    pyarrow.csv.write_csv(table.flatten(), sink := pa.BufferOutputStream())
    return bytes(sink.getvalue())


def ways_in(node: Loader, table: pa.Table, where: str, nulls: list[str]) -> dict[str, Callable[[str], object]]:
    """Each takes a word for the kinds of its ids, and raises `Refused` or makes links."""

    def load(saved: bytes, kind: str) -> None:
        words = [word for it in nulls for word in ("--null", it)]
        done = node.run("load", node.write("a", saved), "--link", link(kind), "--where", where, *words)
        if done.returncode:
            raise tidewater.Refused(done.stderr.decode())

    def put(body: bytes, content_type: str, kind: str) -> None:
        query = urlencode({"link": link(kind), "where": where, "null": nulls}, doseq=True)
        reply = node.request("PUT", f"/v1/inputs/sightings/batches/{kind}/0?{query}", body, content_type)
        if reply.status != 200:
            raise tidewater.Refused(reply.json()["detail"])

    def send(rows: Any, kind: str) -> None:
        node.client.send(rows, events=tidewater.Events(link(kind), where=where, null=nulls))

    int96 = {"use_deprecated_int96_timestamps": True, "store_schema": False}
    return {
        "parquet": lambda it: load(as_parquet(table), it),
        "int96": lambda it: load(as_parquet(table, **int96), it),
        "feather": lambda it: load(as_feather(table), it),
        "stream": lambda it: load(as_stream(table), it),
        "csv": lambda it: load(as_csv(table), it),
        "json": lambda it: load(as_lines(table, False), it),
        "http-csv": lambda it: put(as_csv(table), "text/csv", it),
        "http-json": lambda it: put(as_lines(table, True), "application/x-ndjson", it),
        "dicts": lambda it: send(as_dicts(table), it),
        "arrow": lambda it: send(table, it),
        "polars": lambda it: send(polars.DataFrame(table), it),
        "pandas": lambda it: send(polars.DataFrame(table).to_pandas(use_pyarrow_extension_array=True), it),
    }


def link(kind: str) -> str:
    return f"a{kind}:customer=b{kind}:device.id"


def links_by_kind(node: Loader) -> dict[str, set[tuple[str, str]]]:
    found: dict[str, set[tuple[str, str]]] = {}
    for row in node.rows("sightings"):
        (kind, customer), (_, device) = (it[1:].split(":", 1) for it in sorted(row[:2]))
        found.setdefault(kind, set()).add((customer, device))
    return found


@pytest.mark.parametrize("seed", range(2))
def test_every_way_in_gives_duckdbs_links(tmp_path: Path, seed: int) -> None:
    draw, right = random.Random(seed), {}
    with (node := Loader(tmp_path, "text")).client:
        for case in range(20):
            table, where = draw_table(draw), draw_condition(draw)
            nulls = draw.sample(["unknown", "0", "false", "none"], draw.randrange(3))
            for way, give in ways_in(node, table, where, nulls).items():
                give(kind := f"{case}-{way}")
                right[kind] = where, duckdbs_links(table, where, nulls)
        found = links_by_kind(node)
    for kind, (where, links) in right.items():
        assert found.get(kind, set()) == links, (kind, where)
    assert sum(0 < len(links) < 25 for _, links in right.values()) > len(right) / 3


def test_a_condition_that_one_way_in_refuses_is_refused_by_all(tmp_path: Path) -> None:
    table = draw_table(random.Random(0))
    with (node := Loader(tmp_path, "text")).client:
        for where, cause in REFUSED.items():
            for way, give in ways_in(node, table, where, []).items():
                with pytest.raises(tidewater.Refused, match=cause):
                    give(way)
        assert not links_by_kind(node)


def test_the_connector_gives_duckdbs_links(tmp_path: Path, topic: Any) -> None:
    draw, right = random.Random(2), {}
    with (node := Loader(tmp_path, "text")).client:
        for case in range(3):
            table, where = draw_table(draw), draw_condition(draw, 3)
            topic.write(as_lines(table, case == 1).splitlines(), partition=0)
            topic.connect(node.client, "--link", link(str(case)), "--where", where, "--null", "0")
            wait_for_round(topic, start=(case + 1) * len(table), end=(case + 1) * len(table))
            topic.disconnect()
            right[str(case)] = duckdbs_links(table, where, ["0"])
        assert links_by_kind(node) == right
