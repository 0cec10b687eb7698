"""Cells that were once misread while success was reported. Each is now read rightly, or refused with its cause."""

import csv
import io
import json
import re
import subprocess
import sys
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import pyarrow as pa
import pytest
import tidewater
from loader import PROGRAM, Loader, as_feather, as_parquet
from test_python_rows import ProgressBar

pytestmark = pytest.mark.filterwarnings("ignore:the table's columns")
LINK = "customer:c=device:d"
KEYED = {"source": "cards", "key": "id"}


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Loader]:
    with (loader := Loader(tmp_path, "text", "customer,device")).client:
        yield loader


def lines(*rows: dict[str, Any]) -> bytes:
    return "".join(json.dumps(it) + "\n" for it in rows).encode()


def put(node: Loader, batch: str, *events: dict[str, Any], **rules: str) -> Any:
    path = f"/v1/inputs/sightings/batches/{batch}?{urlencode({'link': LINK} | rules)}"
    return node.request("PUT", path, lines(*events), "application/x-ndjson").json()


def customers(node: Loader, output: str = "sightings") -> list[int]:
    ids = {str(it) for row in node.rows(output) for it in row}
    return sorted(int(it.removeprefix("customer:")) for it in ids if it.startswith("customer:"))


def card(number: int, **more: Any) -> dict[str, Any]:
    return {"id": number, "from": f"customer:{number}", "to": "device:d"} | more


def test_what_people_type_in_an_unread_field_refuses_no_event(node: Loader) -> None:
    events = [{"c": 1, "d": "a", "memo": "Deleted!"}, {"c": 2, "d": "a", "memo": "lunch \ud83d", "\udc00": 1}]
    node.load(node.write("a", lines(*events) + b'{"c": 3, "d": "a", "memo": "\xf0\x9f"}\n'), "--link", LINK)
    assert put(node, "p/0", *events)["counts"]["sightings"] == 2
    assert node.client.send(events, events=tidewater.Events(LINK)).counts["sightings"] == 2
    assert customers(node) == [1, 2, 3]
    assert "half of a character" in put(node, "p/1", {"c": 4, "d": "\ud83d"})["detail"]
    assert "--ignore status" in put(node, "p/1", {"c": 4, "d": "a", "status": "Deleted"})["detail"]


def test_a_bad_id_refuses_its_batch_or_on_request_loses_only_its_own_link(node: Loader) -> None:
    bad = ["undefined", "x" * 300, 1.5, {"id": 1}, "\ud83d", "device:7"]
    events, link = [{"c": it, "d": device, "k": "good"} for it, device in enumerate(bad)], f"{LINK},device:k"
    assert all("detail" in put(node, "p/0", it, link=link) for it in events)
    counts = {
        "events": 6,
        "filtered_out": 0,
        "sightings": 6,
        "missing_ids": dict.fromkeys("cdk", 0),
        "bad_ids": {"d": 6},
    }
    for _ in range(2):
        assert put(node, "p/0", *events, link=link, skip_bad_ids="true")["counts"] == counts
    assert b"tidewater_event_doubts_total 6\n" in node.request("GET", "/metrics").data
    assert node.client.send(events, events=tidewater.Events(link, skip_bad_ids=True)).counts == counts
    said = node.load(node.write("a", lines(*events)), "--link", link, "--skip-bad-ids", "--json")
    assert json.loads(said.splitlines()[-1])["counts"] == counts
    assert len(node.rows("sightings")) == 6


def test_a_field_may_be_absent_only_if_it_is_optional_or_its_sender_has_shown_it(node: Loader) -> None:
    assert "--may-lack d" in put(node, "web/0", {"c": 1, "deviceId": "a"})["detail"]
    assert "epoch" in put(node, "web/0", {"c": 1}, may_lack="d")
    assert "epoch" in put(node, "web/1", {"c": 1, "d": None}, link="customer:c=device:d.id")
    assert "epoch" in put(node, "web/2", {"ok": False}, where="ok")
    assert "--may-lack d" in put(node, "web/3", {"c": 1})["detail"]
    assert "epoch" in put(node, "web/3", {"c": 1, "d": "a"})
    assert "epoch" in put(node, "web/4", {"c": 2})
    assert "--may-lack d" in put(node, "app/0", {"c": 2, "deviceId": "a"})["detail"]
    with pytest.raises(tidewater.Refused, match="may_lack"):
        node.client.send([{"c": 2}], events=tidewater.Events(LINK))
    node.client.send([{"c": 2}], events=tidewater.Events(LINK, may_lack="d"))
    files = node.write("a", lines({"c": 3, "d": "a"})), node.write("b", lines({"c": 4, "deviceId": "a"}))
    node.refuse("--may-lack d", *files, "--link", LINK)
    node.load(*files, "--link", LINK, "--may-lack", "d")
    node.load("b", "--link", LINK, "--may-lack", "d")
    assert customers(node) == [1, 3]


def test_an_object_that_has_another_shape_is_no_missing_id(node: Loader) -> None:
    link = "customer:c=device:d.id"
    for device in json.dumps({"id": "a"}), [{"id": "a"}], 7:
        events = [{"c": 1, "d": {"id": "a"}}, {"c": 2, "d": device}]
        node.refuse("should be its object", node.write("a", lines(*events)), "--link", link)
        with pytest.raises(tidewater.Refused, match="should be its object"):
            node.client.send(events, events=tidewater.Events(link))
    for where, event in ("refund IS NULL", {"d": "a", "refund": {"id": 1}}), (None, {"d": {"id": "a"}}):
        with pytest.raises(tidewater.Refused, match="is an object or a list"):
            node.client.send(
                [{"c": 3, "d": "a", "refund": None}, {"c": 4} | event], events=tidewater.Events(LINK, where=where)
            )
    assert not customers(node)


def test_a_null_word_is_for_ids_and_a_databases_null_is_never_guessed(node: Loader) -> None:
    file = node.write("a", "c,d,test\n1,a,0\n2,0,0\n3,unknown,0\n4,a,1\n0,a,0\n")
    node.load(file, "--link", LINK, "--null", "device:0", "--null", "device:unknown", "--where", "test = 0")
    assert customers(node) == [0, 1]
    words = (
        node.write("b", "c,d,approved,n\n5,a,2026-03-01,1\n6,a,\\N,1\n7,a,2026-03-01,-\n"),
        "--link",
        LINK,
        "--where",
    )
    node.refuse("--null '\\N'", *words, "approved IS NOT NULL")
    node.load(*words, "approved IS NOT NULL AND n > 0", "--null", "\\N", "--null", "-")
    assert customers(node) == [0, 1, 5]


def test_a_point_that_may_group_thousands_is_refused_where_it_matters(node: Loader) -> None:
    words = node.write("a", text := "c;d;cents\n1;a;1.250\n2;a;0.125\n"), "--link", LINK, "--where"
    node.refuse("groups thousands", *words, "cents >= 500")
    query = urlencode({"link": LINK, "where": "cents >= 500"})
    assert b"groups thousands" in node.request("PUT", f"/v1/inputs/sightings/check?{query}", text.encode()).data
    node.load(*words, "cents > 1")
    assert customers(node) == [1]


def test_an_id_has_one_spelling_or_is_refused(node: Loader) -> None:
    node.refuse("written as a float", node.write("a", "c,d\n1.0000000000,a\n"), "--link", LINK)
    fixed = pa.table({"c": [1], "d": pa.array([b"Xt5EWLLDS7FJjR1c"], pa.binary(16))})
    node.refuse("is text", node.write("a", as_parquet(fixed)), "--link", LINK)
    node.refuse("has the kind `customer`", node.write("a", "c,d\ncustomer:7,a\n"), "--link", LINK)
    node.refuse("has the kind", "a", "--input", "flags", "--columns", "account=c", "--kinds", "account=customer")
    decimals = pa.table({"c": [Decimal("0E-10"), Decimal("7.00"), Decimal("7.5")], "d": ["a", "a", None]})
    node.client.send(decimals, events=tidewater.Events(LINK))
    assert customers(node) == [0, 7]


def test_assuming_judges_its_ids_as_an_input_does(node: Loader) -> None:
    node.finish()
    links = [("customer:1", "device:null"), ("customer:2", "device:null")]
    with pytest.raises(tidewater.Rejected, match="join strangers"):
        node.client.lookup(["customer:1"], assuming=links)
    assert node.client.lookup(["customer:1"], assuming=links, allow_ids="null")["size"].to_pylist() == [3]
    words = "lookup", "customer:1", "--assuming", *links[0]
    assert [node.run(*words, *more).returncode for more in ([], ["--allow-id", "null"])] == [1, 0]


def test_advice_is_one_word_for_a_shell_and_has_no_escapes(node: Loader) -> None:
    text = "x';echo hello;'`\x1b[2J"
    for event, option, word in (
        ({"d": f"{text}:null"}, "--null", f"{text}:null"),
        ({f"{text}deleted": 1}, "--ignore", f"{text}deleted"),
    ):
        words = "load", node.write("a", lines({"c": 7, "d": "a"} | event)), "--link", LINK
        said, dry = node.run(*words).stderr, node.run(*words, "--dry-run")
        assert b"\x1b" not in said + dry.stdout + dry.stderr
        [advice] = re.findall(f"`{option} (.*?)`", said.decode())
        assert subprocess.check_output(["bash", "-c", f"printf %s {advice}"], text=True) == word
    node.write("a", lines({"account": f"{text}:7"}))
    assert b"\x1b" not in node.run("load", "a", "--input", "flags").stderr


def test_a_field_is_judged_on_whichever_line_it_first_appears(node: Loader) -> None:
    first = {"account": "customer:1"}
    for more in {"cleared_at": "2026-03-01T12:00:00Z"}, {"flagged": False}, {"review": "legit"}:
        node.refuse(
            "may say otherwise", node.write("a", lines(first, {"account": "customer:2"} | more)), "--input", "flags"
        )
    lapsed = {"until": "2020-01-01T00:00:00Z"}
    node.refuse("`until`", node.write("a", lines(card(1), card(2) | lapsed)))
    node.load("a", "--key", "id", "--source", "cards")
    node.refuse(
        "--version version", node.write("a", lines(card(1), card(2, version=1))), "--key", "id", "--source", "cards"
    )
    body = lines(card(1, delta=1), card(2, delta=1, epoch=5))
    assert "`epoch`" in node.request("PUT", "/v1/inputs/links/batches/p/0", body, "application/jsonl").json()["detail"]
    assert customers(node, "rings") == [1]


def test_a_verdict_that_is_pending_does_not_hide_those_that_clear_an_account(node: Loader) -> None:
    accounts = [f"customer:{it}" for it in range(6)]
    for verdicts in [
        ["pending", "confirmed", "new", "open", "escalated", "cleared"],
        ["1", "0", "unknown", "1", "1", "1"],
        ["1.00", "0.00"] * 3,
        [{"fraud": it > 0} for it in range(6)],
    ]:
        table = pa.table({"account": accounts, "review": verdicts})
        for saved in as_parquet(table), as_feather(table), lines(*table.to_pylist()):
            node.refuse("may say otherwise", node.write("a", saved), "--input", "flags")
    node.load(node.write("a", as_parquet(pa.table({"account": accounts, "cases": range(6)}))), "--input", "flags")
    for reasons in "chargeback,mule,-", "high,low,0", "male,male,F", "BOM,DEL,BLR", "web,app,-1":
        rows = "".join(f"customer:{at},{it}\n" for at, it in enumerate(reasons.split(",")))
        node.load(node.write("a", f"account,reason\n{rows}"), "--input", "flags", "--tag", reasons)
        links = node.write("a", "to,from,via\n" + "".join(f"device:a,{it}\n" for it in rows.split()))
        node.load(links, "--tag", reasons)
    node.refuse("`sum`", node.write("a", "from,to,sum\ncustomer:7,device:a,-1\n"), "--key", "from,to", "--source", "s")
    assert customers(node, "flags") == list(range(6))


def test_a_dry_run_refuses_an_id_in_doubt_that_has_no_partner(node: Loader) -> None:
    node.refuse("would be refused", node.write("a", "c,d\n1,a\nNULL,\n"), "--link", LINK, "--dry-run")


def test_a_long_text_that_repeats_in_parquet_is_not_copied_for_each_row(node: Loader) -> None:
    texts = pa.DictionaryArray.from_arrays([0] * 65_000, ["x" * 16_000])
    saved = as_parquet(pa.table({"c": range(65_000), "d": [7] * 65_000, "terms": texts}), store_schema=False)
    words = [PROGRAM, "load", node.write("a", saved), "--link", LINK, "--where", "terms IS NOT NULL", "--dry-run"]
    # A child of this large process would count its memory too, so a small one starts the command.
    measure = "import resource as r, subprocess as s, sys; s.check_call(sys.argv[1:]); print(r.getrusage(-1).ru_maxrss)"
    said = subprocess.check_output([sys.executable, "-c", measure, *words], cwd=node.folder)
    assert int(said.splitlines()[-1]) < 500 << 10


def test_a_row_that_has_its_columns_names_is_no_second_header(node: Loader) -> None:
    node.load(node.write("a", "c,d,who,what\n7,9,c,d\n"), "--link", LINK)
    node.refuse("second header", node.write("a", "c,d,who,what\n8,9,x,y\nwho,d,c,what\n"), "--link", LINK)
    assert customers(node) == [7]


def test_no_cell_hides_the_marks_of_deletion_in_its_column(node: Loader) -> None:
    rows = pa.Table.from_pylist([card(1), card(2)])
    for name, kind, live, dead in [
        ("valid_to", pa.timestamp("us", "UTC"), 2**63 - 1, 1767225600_000000),
        ("valid_to", pa.date32(), 2**31 - 1, 20000),
        ("is_deleted", pa.binary(1), b"\0", b"\1"),
        ("status", pa.binary(), b"\xff", b"delete"),
    ]:
        table = rows.append_column(name, pa.array([live, dead], kind))
        for words in ("--input", "links"), ("--link", "from=to"):
            node.refuse("row 2", node.write("a", as_parquet(table)), *words)
            node.load(node.write("a", as_parquet(table[:1])), *words, "--tag", str(kind))
        for sent in (table, table.to_pylist()) if "binary" in str(kind) else ():
            with pytest.raises(tidewater.Refused, match=r"row 2.*may be deleted"):
                node.client.send(sent, events=tidewater.Events("from=to"))
    forever = rows[:1].append_column("until", pa.array([2**63 - 1], pa.timestamp("us", "UTC")))
    node.load(node.write("a", as_parquet(forever)), "--key", "id", "--source", "cards")
    assert customers(node, "rings") == customers(node, "keyed_links") == [1]


def test_ignoring_every_extra_column_keeps_a_keyed_rows_own(node: Loader) -> None:
    rows = [
        card(1, op="link", until=None),
        card(2, op="delete", until=None),
        card(3, op="link", until="2020-01-01T00:00:00Z"),
    ]
    node.load(node.write("a", lines(*rows)), "--key", "id", "--source", "files", "--ignore", "*")
    for sent in rows, pa.Table.from_pylist(rows):
        node.client.send_keyed(sent, **KEYED, ignore="*")
    assert customers(node, "rings") == [1]


def test_send_keyed_judges_rows_as_load_does_and_a_refusal_bars_no_versions(node: Loader) -> None:
    for more, cause in (
        ({"bank": "nan"}, "join strangers"),
        ({"bank": ""}, "'bank'.*allow_ids"),
        ({"meta": {"deleted": True}}, "deleted"),
        ({"version": 1}, "give `version`"),
    ):
        rows = [card(1, bank="b") | more]
        for sent in rows, pa.Table.from_pylist(rows):
            with pytest.raises(tidewater.Refused, match=cause):
                node.client.send_keyed(sent, source="cards", key=["bank", "id"])
    rows = [card(1, op="link", v=1, gone_deleted=None), card(2, op="delete", v=1, gone_deleted=1)]
    rows = [it | {"bank": "b", "meta": {"deleted": True}} for it in rows]
    for sent in rows, pa.Table.from_pylist(rows):
        node.client.send_keyed(sent, source="cards", key=["bank", "id"], version="v", ignore="meta.deleted")
    for sent in [card(1, bank="")], pa.Table.from_pylist([card(1, bank="")]):
        node.client.send_keyed(sent, source="banks", key=["bank", "id"], allow_ids=[""])
    assert customers(node, "rings") == [1]


def test_rows_that_are_used_up_are_an_error_and_replace_nothing(node: Loader) -> None:
    rows = ProgressBar(iter([card(1), card(2)]))
    node.client.send_keyed(rows, **KEYED, replace=True)
    for replace in True, False:
        with pytest.raises(tidewater.Refused, match="used up"):
            node.client.send_keyed(rows, **KEYED, replace=replace)
    events = tidewater.Events(LINK)
    for reader in csv.DictReader(io.StringIO("c,d\n3,a\n")), pa.table({"c": [3], "d": ["a"]}).to_reader():
        assert node.client.count_events(reader, events)["events"] == 1
        with pytest.raises(ValueError, match="used up"):
            node.client.send(reader, events=events)
    half_read = iter([{"c": 3, "d": "a"}, "no event", {"c": 4, "d": "a"}])
    with pytest.raises(tidewater.Refused, match="must be a dict"):
        node.client.count_events(half_read, events)
    with pytest.raises(ValueError, match="broke off"):
        node.client.send(half_read, events=events)
    assert customers(node, "rings") == [1, 2]


def test_an_ignored_column_never_leaves_the_process(node: Loader, monkeypatch: pytest.MonkeyPatch) -> None:
    sent, put = [], node.client._nodes.put
    monkeypatch.setattr(node.client._nodes, "put", lambda *words: sent.append(words[3].body) or put(*words))
    secret = "4111111111111111"
    rows = [card(1, c=1, d="a", method="card", card=secret, date=secret, device=secret, meta={"pan": secret, "n": 1})]
    ignore, where = ["card", "date", "device", "meta.pan"], "method = 'card' OR method = DATE '2026-03-01' -- card"
    for table in rows, pa.Table.from_pylist(rows):
        node.client.send(table, events=tidewater.Events(LINK, where=where), ignore=ignore)
        node.client.send_keyed(table, source="cards", key=["id", "c"], ignore=ignore)
        with pytest.raises(tidewater.Refused, match="`events` reads that"):
            node.client.send(table, events=tidewater.Events(LINK, where="card IS NULL"), ignore=ignore)
    assert sent and secret.encode() not in b"".join(sent)
    assert customers(node) == [1]


def test_python_knows_the_columns_of_pair_changes(node: Loader) -> None:
    node.client.send([{"op": "add", "from": "customer:1", "to": "device:a", "until": None}], input="pair_changes")
    assert customers(node, "links") == [1]
