"""Rows as other tools write them give their right result, or a refusal that names the cause, in every reader."""

import json
import time
import warnings
from collections.abc import Iterator
from datetime import datetime, timedelta
from pathlib import Path
from urllib.parse import urlencode

import pandas
import polars
import pyarrow as pa
import pyarrow.csv
import pytest
import tidewater
from loader import Loader, as_feather, as_parquet, as_stream

FAR = "2090-01-01T00:00:00Z"
#: An input, the column that marks a row as deleted, and the rows.
DELETED = [
    ("links", "_fivetran_deleted", "from,to,delta,_fivetran_deleted\n1,2,1,false\n2,3,1,true\n"),
    ("links", "rowkind", "from,to,delta,rowkind\n1,2,1,+I\n2,3,1,+I\n2,3,1,-D\n"),
    ("links", "event", "from,to,delta,event\n1,2,1,INSERT\n2,3,1,INSERT\n4,5,1,MODIFY\n2,3,1,REMOVE\n"),
    ("links", "deleted_at", "from,to,delta,deleted_at\n1,2,1,\n2,3,1,2026-12-01T00:00:00Z\n"),
    ("flags", "diff", "account,value,time,diff\n7,True,10,1\n8,True,10,1\n7,True,12,-1\n"),
    ("sightings", "op", f"op,from,to,until\ninsert,1,2,{FAR}\ndelete,2,3,{FAR}\n"),
]


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Loader]:
    with (loader := Loader(tmp_path)).client:
        yield loader


@pytest.fixture
def text_node(tmp_path: Path) -> Iterator[Loader]:
    with (loader := Loader(tmp_path, "text")).client:
        yield loader


def table_of(text: str) -> pa.Table:
    return pyarrow.csv.read_csv(pa.BufferReader(text.encode()))


def refuse_everywhere(node: Loader, name: str, text: str, table: pa.Table, cause: str) -> None:
    for saved in text.encode(), as_parquet(table), as_feather(table):
        node.refuse(cause, node.write("a", saved), "--input", name)
    for body, kind in (text.encode(), "text/csv"), (as_stream(table), "application/vnd.apache.arrow.stream"):
        reply = node.request("PUT", f"/v1/inputs/{name}/batches/test/0", body, kind)
        assert reply.status == 400 and cause in reply.json()["detail"]
    for rows in table, table.to_pylist(), table.to_pandas(), polars.DataFrame(table):
        with warnings.catch_warnings(action="ignore"), pytest.raises(tidewater.Refused) as refusal:
            node.client.send(rows, input=name)
        assert cause in str(refusal.value)


def test_no_reader_applies_a_row_that_is_marked_as_deleted(node: Loader) -> None:
    for name, column, text in DELETED:
        refuse_everywhere(node, name, text, table_of(text), f"`--ignore {column}`")
    for text in "from,to,_fivetran_deleted\n1,2,false\n2,3,true\n", "from,to,rowkind\n1,2,+I\n2,3,-D\n":
        node.refuse("may be deleted", node.write("a.csv", text))
    node.refuse("may be deleted", node.write("is_deleted=true/a.csv", "from,to,delta\n1,2,1\n"))
    assert node.finish().changes == 0


def test_a_mark_is_found_in_a_nested_field(node: Loader) -> None:
    table = pa.table({"from": [1], "to": [2], "delta": [1], "meta": [{"sync": {"deleted": True}}]})
    for saved in as_parquet(table), as_feather(table), json.dumps(table.to_pylist()[0]):
        node.refuse("`--ignore meta.sync.deleted`", node.write("a", saved))
    for rows in table, table.to_pylist(), table.to_pandas():
        with warnings.catch_warnings(action="ignore"):
            with pytest.raises(tidewater.Refused, match="may be deleted"):
                node.client.send(rows)
            node.client.send(rows, ignore="meta.sync.deleted")
    node.load("a", "--ignore", "meta")
    assert node.rows() == [(1, 2, 4)]


def test_marks_pass_if_they_say_live_or_agree_with_the_delta_or_are_vouched_for(node: Loader) -> None:
    node.load(node.write("a.csv", "from,to,_fivetran_deleted,deleted_at\n1,2,false,\\N\n"))
    node.load(node.write("b.csv", "from,to,delta,op\n3,4,1,insert\n3,4,-1,delete\n"))
    node.load(node.write("c.csv", "from,to,status\n5,6,deleted\n"), "--ignore", "status")
    body = b"from,to,delta,Status\n7,8,1,deleted\n"
    assert node.request("PUT", "/v1/inputs/links/batches/test/0?ignore=status&ignore=x", body).status == 200
    node.client.send([{"from": 9, "to": 10, "delta": 1, "status": "deleted"}], ignore=["status"])
    assert node.rows() == [(it, it + 1, 1) for it in (1, 5, 7, 9)]


def test_no_reader_takes_a_missing_value_or_a_rounded_number_for_an_id(text_node: Loader) -> None:
    for word in "\\N", "NULL", "NA", "nan", "device:None", "7.10023E+15":
        table = pa.table({"from": ["c1", "c2"], "to": ["d1", word], "delta": [1, 1]})
        refuse_everywhere(text_node, "links", f"from\tto\tdelta\nc1\td1\t1\nc2\t{word}\t1\n", table, "join strangers")
    assert text_node.finish().changes == 0
    text_node.load(text_node.write("a.csv", "from,to\na,land:NA\n"), "--allow-id", "NA")
    text_node.client.send([("b", "nan", 1)], allow_ids=["nan"])
    path, body = "/v1/inputs/links/batches/test/0", b"from,to,delta\nc,None,1\n"
    # A batch that has been applied is not judged again.
    assert [text_node.request("PUT", path + query, body).status for query in ("?allow_id=None", "")] == [200, 200]
    assert sorted(sorted(row[:2]) for row in text_node.rows()) == [["None", "c"], ["a", "land:NA"], ["b", "nan"]]


@pytest.mark.parametrize("options", [(), ("--epoch-rows", "64000")])
def test_a_keys_last_row_in_a_file_wins_however_epochs_fall(node: Loader, options: tuple[str, ...]) -> None:
    others = "".join(f"{it},false\n" for it in range(100, 70_000))
    for name in "flags", "ignored":
        text = f"account,value\n7,true\n8,false\n9,1\n9,0\n{others}+7,false\n8,true\n"
        node.load(node.write("a.csv", text), "--input", name, *options)
        assert node.rows(name) == [(8, True)]
    node.load(node.write("a.csv", "kind,max_degree\n*,500\n*,20\n"), "--input", "hub_limits", *options)
    assert node.rows("hub_limits") == [("*", 20)]


def test_the_later_of_two_files_wins(node: Loader) -> None:
    files = node.write("a.csv", "account,value\n7,true\n8,true\n"), node.write("b.csv", "account,value\n7,false\n")
    for _ in range(2):
        node.load(*files, "--input", "flags")
        assert node.rows("flags") == [(8, True)]


@pytest.mark.parametrize(
    ("name", "old", "new", "kept"),
    [
        ("hub_limits", "kind,max_degree\n*,20\n", "kind,max_degree\n*,500\n", [("*", 20)]),
        ("flags", "account,value\n1,t\n2,t\n3,f\n", "account,value\n1,t\n2,t\n3,t\n", [(1, True), (2, True)]),
    ],
)
def test_an_older_file_of_settings_is_not_skipped_in_silence(
    node: Loader, name: str, old: str, new: str, kept: list[tuple[object, ...]]
) -> None:
    node.load(node.write("old.csv", old), "--input", name)
    assert "loaded already" in node.load("old.csv", "--input", name)
    node.load(node.write("new.csv", new), "--input", name)
    node.refuse("1 of its values have been changed since", "old.csv", "--input", name)
    node.load("old.csv", "--input", name, "--tag", "back")
    assert node.rows(name) == kept


def test_a_file_of_settings_that_the_last_release_loaded_is_not_applied_again(node: Loader) -> None:
    """Release 0.5 sent all three rows, and left this bookmark. The flag of account 2 was cleared later."""
    node.load(node.write("since.csv", "account,value\n1,true\n"), "--input", "flags")
    cluster = node.client.status()["cluster"]
    record = {"opening": "98fad4550dff", "rows": 3, "cluster": cluster, "batches": 1, "epoch": 0}
    name = "load-c2c9fcf42055e90fc866718083f7b8b52fe1e02b941b8e13@flags"
    query = urlencode({"name": name, "version": 1, "value": json.dumps(record)})
    assert node.request("POST", f"/v1/bookmarks?{query}").status == 200
    file = node.write("history.csv", "account,value\n1,false\n2,true\n1,true\n")
    node.refuse("1 of its values have been changed since", file, "--input", "flags")
    assert node.rows("flags") == [(1, True)]


def test_the_files_of_a_lake_table_are_refused(node: Loader) -> None:
    saved = as_parquet(pa.table({"from": [1], "to": [2]}))
    for kind, log, file in [
        ("Delta", "_delta_log/00000000000000000000.json", "day=1/part-0.parquet"),
        ("Iceberg", "metadata/v1.metadata.json", "data/0.parquet"),
        ("Hudi", ".hoodie/hoodie.properties", "0.parquet"),
    ]:
        node.write(f"{kind}/{log}", "{}")
        node.refuse(f"{kind} table", node.write(f"{kind}/{file}", saved))


def test_two_kinds_of_id_with_the_same_numbers_stay_apart(text_node: Loader) -> None:
    file = text_node.write("a.csv", ":START_ID(Customer),:END_ID(Device)\n1,2\n2,3\n")
    columns = "--columns", "from=:START_ID(Customer),to=:END_ID(Device)"
    text_node.load(file, *columns, "--kinds", "from=customer,to=device")
    assert text_node.client.rings(text_node.finish().epoch)["size"].to_pylist() == [2, 2]


def test_no_column_is_dropped_for_being_named_twice_and_numbers_get_no_kinds(node: Loader) -> None:
    file = node.write("a.csv", "from,to,device,card\n1,2,3,4\n")
    node.refuse("gives `to` twice", file, "--columns", "to=device,to=card")
    node.refuse("a number has no kind", file, "--kinds", "to=device")


def test_ordinary_files_are_taken(text_node: Loader) -> None:
    spark = text_node.write("a.csv", 'from,to,model\n1,2,"Tablet 10\\""\n2,"a\\"b",Phone\n')
    text_node.refuse("--backslash-quotes", spark)
    text_node.load(spark, "--backslash-quotes")
    text_node.load(text_node.write("b.csv", "from,to,delta,channel\n4,5,1,web"))
    text_node.load("-", pipe=as_parquet(pa.table({"from": [6], "to": ["d2"]})))
    assert sorted(sorted(it[:2]) for it in text_node.rows()) == [["1", "2"], ["2", 'a"b'], ["4", "5"], ["6", "d2"]]
    text_node.load(
        text_node.write("c.csv", "from,to,until\n1,2,infinity\n3,4,-infinity\n5,6,2020-01-01 00:00:00 UTC\n"),
        "--input",
        "sightings",
    )
    assert [str(row[2])[:10] for row in text_node.rows("sightings")] == ["9999-12-31"]


def test_ordinary_frames_are_taken(text_node: Loader) -> None:
    frame = pandas.DataFrame({"from": ["c1"], "to": ["d1"], "delta": [1]})
    text_node.client.send(frame[["from", "to"]])
    text_node.client.send(frame.assign(to=[5]))
    text_node.client.send(pandas.DataFrame({"from": ["c1", 7], "to": ["d1", "d1"], "delta": 1}))
    for rows, cause in [(polars.LazyFrame(frame), "collect"), (frame.rename(columns={"delta": "sum"}), "lacks")]:
        with pytest.raises(tidewater.Refused, match=cause):
            text_node.client.send(rows)
    links = sorted((*sorted(row[:2]), row[2]) for row in text_node.rows())
    assert links == [("5", "c1", 1), ("7", "d1", 1), ("c1", "d1", 2)]


@pytest.fixture
def west_of_utc() -> Iterator[None]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", "PST8PDT")
        time.tzset()
        yield
    time.tzset()


@pytest.mark.usefixtures("west_of_utc")
def test_python_takes_no_local_time_for_utc(node: Loader) -> None:
    soon = datetime.now() + timedelta(hours=1)
    frame = pandas.DataFrame({"from": 1, "to": [2, 3], "until": soon})
    for rows in [(1, 2, soon)], frame, polars.DataFrame(frame), frame.assign(until=[soon.astimezone(), soon]):
        with pytest.raises(tidewater.Refused, match="has no zone"):
            node.client.send(rows, input="sightings")
    with pytest.raises(TypeError, match="has no zone"):
        node.client.close(0, at=soon)
    node.client.send([(1, 2, soon.astimezone())], input="sightings")
    assert node.client.ring(2, node.finish().epoch).size == 2
