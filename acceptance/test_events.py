"""A team's events give the same sightings from every format and through every reader, or a clear refusal."""

import gzip
import json
import random
import uuid
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import polars
import pyarrow as pa
import pyarrow.csv
import pyarrow.fs
import pyarrow.parquet as pq
import pytest
import tidewater
from loader import Loader, as_feather, as_parquet, as_stream
from s3_server import KEY_ID, SECRET_KEY, S3Server

KINDS = "customer,device,card"
LINK = "customer:customer_id=device:device.id,card:card_fp"
WHERE = "status = 'ok' AND NOT (cents < 100 OR is_test)"
RULES = {"link": LINK, "time": "ts", "for": "90d", "where": WHERE, "null": "unknown"}
OPTIONS = [word for name, value in RULES.items() for word in (f"--{name}", value)]
EVENTS = tidewater.Events(LINK, time="ts", duration=timedelta(days=90), where=WHERE, null="unknown")
START = datetime(2090, 1, 1, tzinfo=UTC)


def payments(count: int) -> list[dict[str, Any]]:
    """With nulls at both levels, a placeholder, and text that CSV and JSON must escape."""
    draw = random.Random(74)
    cards = [None, "unknown", 'a,"b"\n', *(f"fp{it}é" for it in range(count // 3))]
    devices = [None, {"id": None}, *({"id": uuid.UUID(int=draw.getrandbits(128))} for _ in range(count // 3))]
    return [
        {
            "customer_id": None if draw.random() < 0.02 else 2**53 + draw.randrange(count // 2),
            "device": devices[int(draw.random() ** 3 * len(devices))],
            "card_fp": cards[int(draw.random() ** 3 * len(cards))],
            "ts": START + timedelta(milliseconds=draw.randrange(10**10)),
            "status": draw.choice(["ok"] * 8 + ["failed", None]),
            "cents": draw.randrange(2000),
            "is_test": draw.random() < 0.05,
        }
        for _ in range(count)
    ]


def model(events: list[dict[str, Any]]) -> tuple[list[tuple[str, str, datetime]], dict[str, Any]]:
    """The sightings and the counts, in plain Python."""
    kept = [it for it in events if it["status"] == "ok" and it["cents"] >= 100 and not it["is_test"]]
    sightings, missing = [], {"customer_id": 0, "device.id": 0, "card_fp": 0}
    for it in kept:
        ids = it["customer_id"], (it["device"] or {}).get("id"), None if it["card_fp"] == "unknown" else it["card_fp"]
        for name, value in zip(missing, ids, strict=True):
            missing[name] += value is None
        for kind, other in ("device", ids[1]), ("card", ids[2]):
            if ids[0] and other:
                sightings.append((f"customer:{ids[0]}", f"{kind}:{other}", it["ts"] + timedelta(days=90)))
    counts = {"events": len(events), "filtered_out": len(events) - len(kept), "sightings": len(sightings)}
    return sightings, counts | {"missing_ids": missing}


def table_of(events: list[dict[str, Any]], device: pa.DataType) -> pa.Table:
    def spelled(it: uuid.UUID | None) -> bytes | str | None:
        return it and (str(it) if device == pa.string() else it.bytes)

    ids = pa.array([spelled((it["device"] or {}).get("id")) for it in events], device)
    nested = pa.StructArray.from_arrays([ids], ["id"], mask=pa.array([it["device"] is None for it in events]))
    table = pa.Table.from_pylist([it | {"device": None, "tags": ["a", "b"]} for it in events])
    return table.select(["tags", *events[0]]).set_column(2, "device", nested)


def as_csv(table: pa.Table) -> bytes:
    pyarrow.csv.write_csv(table.drop_columns("tags").flatten(), sink := pa.BufferOutputStream())
    return bytes(sink.getvalue())


def as_lines(events: list[dict[str, Any]]) -> bytes:
    """As Spark writes them, without the fields that are null."""
    present = ({name: value for name, value in it.items() if value is not None} for it in events)
    return "".join(json.dumps(it, default=str) + "\n" for it in present).encode()


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Loader]:
    with (loader := Loader(tmp_path, "text", KINDS)).client:
        yield loader


@pytest.fixture
def s3(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[pyarrow.fs.S3FileSystem]:
    server = S3Server(tmp_path / "s3")
    for name, value in server.environment().items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    yield pyarrow.fs.S3FileSystem(
        access_key=KEY_ID, secret_key=SECRET_KEY, region="us-east-1", scheme="http", endpoint_override=server.address
    )
    server.kill()


def test_every_format_and_reader_gives_the_digest_of_a_plain_model(node: Loader, s3: pyarrow.fs.S3FileSystem) -> None:
    events = payments(9000)
    sightings, counts = model(events)
    table, with_uuids = table_of(events, pa.string()), table_of(events, pa.uuid())
    in_ms = table.set_column(4, "ts", table["ts"].cast(pa.timestamp("ms", "UTC")).cast(pa.int64()))
    in_seconds = as_lines([it | {"ts": it["ts"].timestamp()} for it in events])
    pq.write_to_dataset(table, node.folder / "table", partition_cols=["status", "is_test"])
    for marker in "_SUCCESS", "status=ok/part-9.parquet", "status=ok/.part-0.crc":
        node.write(f"table/{marker}", "junk" * ("crc" in marker))
    pyarrow.fs.copy_files(str(node.folder / "table"), "bucket/table", destination_filesystem=s3)

    def load(saved: bytes | str, *more: str) -> Any:
        name = saved if isinstance(saved, str) else node.write("a", saved)
        return json.loads(node.load(name, *OPTIONS, *more, "--json", "--tag", tag).splitlines()[-1])["counts"]

    def put(body: bytes, kind: str) -> Any:
        return node.request("PUT", f"/v1/inputs/sightings/batches/{tag}/0?{urlencode(RULES)}", body, kind).json()[
            "counts"
        ]

    readers = {
        "parquet": lambda: load(as_parquet(with_uuids, row_group_size=2500)),
        "int96": lambda: load(as_parquet(table, use_deprecated_int96_timestamps=True, store_schema=False)),
        "feather": lambda: load(as_feather(with_uuids, "lz4")),
        "stream": lambda: load(as_stream(in_ms), "--time-unit", "ms"),
        "csv": lambda: load(as_csv(table)),
        "json": lambda: load(gzip.compress(as_lines(events), 1)),
        "json-seconds": lambda: load(in_seconds, "--time-unit", "s"),
        "folder": lambda: load("table"),
        "s3": lambda: load("s3://bucket/table"),
        "http-csv": lambda: put(as_csv(table), "text/csv"),
        "http-json": lambda: put(as_lines(events), "application/x-ndjson"),
        "dicts": lambda: node.client.send(events, events=EVENTS).counts,
        "arrow": lambda: node.client.send(with_uuids, events=EVENTS).counts,
        "polars": lambda: node.client.send(polars.DataFrame(table), events=EVENTS).counts,
        "pandas": lambda: (
            node.client.send(polars.DataFrame(table).to_pandas(use_pyarrow_extension_array=True), events=EVENTS).counts
        ),
    }
    empty = node.finish().digest
    node.client.send(sightings, input="sightings")
    expected = node.finish().digest, node.rows("sightings")
    for tag, read in readers.items():
        node.client.send([it[:2] for it in sightings], input="unlinks")
        assert node.finish().digest == empty != expected[0]
        assert read() == counts, tag
        assert (node.finish().digest, node.rows("sightings")) == expected, tag
    assert node.client.count_events(table, EVENTS) == counts


def test_a_file_of_many_batches_has_one_id_in_every_format(node: Loader) -> None:
    events = payments(70_000)
    table = table_of(events, pa.string())
    assert f"with all {len(model(events)[0]):,} rows" in node.load(node.write("a", as_csv(table)), *OPTIONS)
    for saved in as_parquet(table, row_group_size=9000), as_feather(table), as_lines(events):
        assert "loaded already" in node.load(node.write("a", saved), *OPTIONS)


def test_a_damaged_table_is_refused_or_read_but_never_crashes_the_command(node: Loader) -> None:
    draw, table = random.Random(1), table_of(payments(60), pa.uuid())
    for saved in [as_parquet(table, compression="none"), as_feather(table)] * 40:
        damaged = bytearray(saved)
        for _ in range(4):
            damaged[draw.randrange(8, len(saved))] = draw.randrange(256)
        done = node.run("load", node.write("a", bytes(damaged)), *OPTIONS, "--dry-run")
        assert done.returncode == 0 or (done.returncode == 1 and b"error: " in done.stderr), done.stderr


def test_a_bad_mapping_or_event_is_named_and_nothing_is_applied(node: Loader) -> None:
    good = {"c": 1, "d": {"id": "x"}, "ts": "2090-01-01 00:00:00 UTC", "n": 5}
    for cause, rules, last in [
        ("[KIND:]FIELD=", {"link": "c"}, {}),
        ("the kind `shop`", {"link": "customer:c=shop:d.id"}, {}),
        ("field `cust`", {"link": "customer:cust=device:d.id"}, {}),
        ("as in `device.id`", {"link": "customer:c=device:d"}, {}),
        ("both `--time` and `--for`", {"for": None}, {}),
        ("no duration", {"for": "90"}, {}),
        ("`--where` is not valid", {"where": "n LIKE 'a%'"}, {}),
        ("line 2: `n` must be a number", {"where": "n > 1"}, {"n": "many"}),
        ("line 2: `c` must be text or a whole number", {}, {"c": 2.0}),
        ("`--null 'NULL'`", {}, {"d": {"id": "NULL"}}),
        ("`--null 'false'`", {}, {"d": {"id": False}}),
        ("`ts` is missing", {}, {"ts": None}),
        ("a number with `--time-unit`", {}, {"ts": 3786912000}),
        ("not in the years", {"time_unit": "ms"}, {"ts": 3786912000}),
        ("`--ignore meta.deleted`", {}, {"meta": {"deleted": True}}),
        ("1 to 255 bytes", {}, {"c": "x" * 300}),
    ]:
        given = {"link": "customer:c=device:d.id", "time": "ts", "for": "1d"} | rules
        given = {name: value for name, value in given.items() if value}
        body = "".join(json.dumps(it) + "\n" for it in (good, good | last)).encode()
        options = [word for name, value in given.items() for word in (f"--{name.replace('_', '-')}", value)]
        node.refuse(cause, node.write("a.jsonl", body), *options)
        reply = node.request("PUT", f"/v1/inputs/sightings/batches/a/0?{urlencode(given)}", body, "application/jsonl")
        assert reply.status == 400 and cause in reply.json()["detail"]
    link = "--link", "customer:c=device:d"
    node.refuse("line 2: must be one whole JSON object", node.write("a", '{"c":1,"d":2}\n{"c":1,"d":2'), *link)
    node.refuse("must name the columns `c,d`", node.write("a", "c,dev\n1,2\n"), *link)
    node.refuse("cut off", node.write("a", "c,d\n1,2"), *link)
    node.refuse("cut off", "-", *link, pipe=b'{"c":1,"d":2}\n')
    node.refuse("they go to `sightings`", "a", *link, "--input", "links")
    with pytest.raises(tidewater.Refused, match="must name the columns"):
        node.client.send(pa.table({"c": [1], "dev": [2]}), events=tidewater.Events(link[1]))
    assert node.finish().changes == 0


def test_a_condition_leaves_deleted_events_out_and_files_may_repeat_each_other(node: Loader) -> None:
    text = "c,d,k,_deleted,op\n1,1,1,false,c\n2,2,2,true,d\n"
    files = node.write("a.csv", text), node.write("b.csv", text), node.write("c.csv", text + "3,,3,false,c\n")
    for _ in range(2):
        node.load(*files, "--link", "customer:c=device:d", "--link", "device:d=card:k", "--where", "NOT _deleted")
    assert [(*row[:2], row[2].year) for row in node.rows("sightings")] == [
        ("customer:1", "device:1", 9999),
        ("device:1", "card:1", 9999),
    ]
    lapsed = node.write("d.csv", "c,d,ts\n1,2,2020-01-01 00:00:00.5 UTC\n")
    told = node.run("load", lapsed, "--link", "customer:c=device:d", "--time", "ts", "--for", "1d").stderr
    assert b"every sighting has lapsed, the last at 2020-01-02T00:00:00.500Z" in told


def test_a_dry_run_shows_links_counts_and_placeholders_and_sends_nothing(node: Loader) -> None:
    rows = "".join(f"{it},{'0000' if it % 5 == 0 else it // 2}\n" for it in range(1000))
    options = node.write("a.csv", f"c,d\n{rows}7,\n8,\\N\n"), "--link", "customer:c=device:d", "--dry-run"
    refused = node.run("load", *options)
    assert refused.returncode == 1 and b"'device:\\N' is in 1 events" in refused.stdout
    found = json.loads(node.load(*options, "--null", "\\N", "--json"))
    assert found["first"][1] == "customer:1,device:0,9999-12-31T23:59:59.999Z"
    assert (found["pairs"], found["ids"], found["counts"]["missing_ids"]) == (1000, 1501, {"c": 0, "d": 2})
    assert found["likely_placeholders"] == [["device:0000", 200]] and found["memory_bytes"] > 0
    assert node.finish().changes == 0


def test_a_folder_is_read_as_spark_leaves_it(tmp_path: Path) -> None:
    with (node := Loader(tmp_path)).client:
        for name, contents in [("_SUCCESS", b""), ("part-0.csv", b"from,to\n1,2\n"), ("part-1.csv", b"")]:
            node.write(f"parts/{name}", contents)
        node.write("parts/part-2.csv.gz", gzip.compress(b""))
        node.load(*node.folder.glob("parts/*"))
        assert "loaded already" in node.load("parts")
        node.load("-", "--columns", "to=payee.id", pipe=b'{"from":3,"payee":{"id":4}}\n\nend\n')
        node.refuse("first line has not", node.write("a", '{"from":5,"to":6}\n{"from":5,"to":6,"delta":-1}\n'))
        node.refuse("may be deleted", node.write("a", '{"from":5,"to":6}\n{"from":5,"to":6,"gone":"removed"}\n'))
        node.refuse("must name the columns", "parts/part-0.csv", node.write("failed.csv", ""))
        node.write("parts/_temporary/0/part-3.csv", "from,to\n7,8\n")
        node.refuse("has not finished", "parts")
        for value in "true", "false":
            node.write(f"flags/{value}.csv", f"account,value\n7,{value}\n")
        node.refuse("name the files in their order", "flags", "--input", "flags")
        assert node.rows() == [(1, 2, 1), (3, 4, 1)]


def test_a_bucket_is_read_as_a_folder_is(tmp_path: Path, s3: pyarrow.fs.S3FileSystem) -> None:
    large = "from,to,note\n" + "".join(f"1,2,{'x' * 1000}\n" for _ in range(9000))
    for name, text in [
        ("links/delta=1/a.csv", large),
        ("links/delta=-1/a.csv", "from,to\n1,2\n"),
        ("links2/a.csv", "from,to\n3,4\n"),
        ("lake/day=1/a.csv", "from,to\n5,6\n"),
        ("lake/_delta_log/0.json", "{}"),
    ]:
        with s3.open_output_stream(f"bucket/{name}") as file:
            file.write(text.encode())
    with (node := Loader(tmp_path)).client:
        node.load("s3://bucket/links")
        assert "loaded already" in node.load("s3://bucket/links/delta=-1/a.csv")
        for url in "lake/", "lake/day=1", "lake/day=1/a.csv":
            node.refuse("Delta table", f"s3://bucket/{url}")
        node.refuse("no such file", "s3://bucket/absent")
        node.refuse("NoSuchBucket", "s3://absent/")
        assert node.rows() == [(1, 2, 8999)]
