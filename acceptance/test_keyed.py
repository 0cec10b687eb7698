"""Keyed rows give one result however often and in whatever order they come, through every interface."""

import random
import signal
import subprocess
import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pandas
import polars
import pyarrow as pa
import pytest
import tidewater
from backup_sites import PAST_A_CHECKPOINT
from cluster import eventually
from loader import PROGRAM, Loader, as_feather, as_parquet

HEADER = "source,key,version,op,from,to,until\n"
FAR = "2090-01-01T00:00:00Z"
WIDE = 2**128 - 1


@pytest.fixture(params=["numbers", "text"])
def node(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Loader]:
    with (loader := Loader(tmp_path, request.param)).client:
        yield loader


def put(node: Loader, rows: str) -> Any:
    path = f"/v1/inputs/keyed_links/batches/test-{random.getrandbits(64)}/0"
    return node.request("PUT", path, (HEADER + rows).encode())


def rings(node: Loader) -> list[list[int]]:
    members: dict[Any, set[int]] = {}
    for account, ring in node.rows("rings"):
        members.setdefault(ring, {int(ring)}).add(int(account))
    return sorted(map(sorted, members.values()))


def test_the_greatest_version_wins_and_replies_count_the_keys(node: Loader) -> None:
    late = f"cards,a,{WIDE},link,1,2,\ncards,b,2,delete,,,\nphones,a,1,LINK,2,1,{FAR}\ncards,c,2,link,2,3,\n"
    for rows in late, "cards,a,1,link,1,9,\ncards,b,1,link,7,8,\n", late:
        assert put(node, rows).status == 200
        assert rings(node) == [[1, 2, 3]]
    links = node.client.get("/v1/accounts/2/links")["links"]
    assert sorted((it["to"], it["sum"], it["keys"]) for it in links) == [("1", 0, 2), ("3", 0, 1)]
    assert node.rows("links") == []
    assert put(node, "cards,,3,floor,,,\nphones,a,2,link,4,5,2020-01-01T00:00:00Z\n").status == 200
    assert rings(node) == [[1, 2]]


def test_a_bad_keyed_row_refuses_its_batch_and_names_the_cause(node: Loader) -> None:
    for row, cause in [
        ("cards,,1,delete,,,", "needs a key"),
        ("cards,a,1,floor,,,", "takes no key"),
        ("cards,a,1,d,1,2,", "`link`, `delete`, `floor` or `horizon`"),
        ("cards,a,1,link,1,,", "column `to`"),
        (",a,1,link,1,2,", "column `source`"),
        ("cards,\\N,1,link,1,2,", "column `key`"),
        (f"cards,{'k' * 256},1,link,1,2,", "1 to 255 bytes"),
        (f"cards,a,{WIDE + 1},link,1,2,", "128 bits"),
        ("cards,a,-1,link,1,2,", "128 bits"),
        ("cards,a,1,link,1,2,soon", "column `until`"),
    ]:
        reply = put(node, f"cards,good,1,link,5,6,\n{row}\n")
        assert reply.status == 400 and cause in reply.json()["detail"], row
    assert node.rows("keyed_links") == []


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_exports_carry_keys_deletions_floors_and_horizons_to_a_new_cluster(node: Loader, kind: str) -> None:
    rows = f'c,a,5,link,1,2,\nc,"b,""",9,delete,,,\nc,,2,floor,,,\nc,,7,horizon,,,\nd,a,{WIDE},link,3,4,{FAR}\n'
    assert put(node, rows).status == 200
    before = node.rows("rings")
    (folder := node.folder / "new").mkdir()
    with (new := Loader(folder, "text" if isinstance(before[0][0], str) else "numbers")).client:
        for name in "keyed_links", "keyed_horizons":
            assert node.run("export", name, "--out", f"new/{name}.{kind}").returncode == 0
            new.load(f"{name}.{kind}", "--input", "keyed_links")
        for name in "keyed_links", "keyed_horizons":
            lines = [sorted(it.request("GET", f"/v1/outputs/{name}").data.splitlines()) for it in (node, new)]
            assert lines[0] == lines[1] and len(lines[0]) > 1
        assert put(new, 'c,"b,""",8,link,5,6,\nc,e,6,link,7,8,\n').status == 200
        assert new.rows("rings") == before


def test_a_file_of_links_may_still_have_a_column_called_source(node: Loader) -> None:
    node.load(node.write("a.csv", "from,to,source,version\n1,2,web,3\n"))
    assert rings(node) == [[1, 2]]


BY_ID = ("--key", "id", "--source", "cards")


def held(node: Loader) -> dict[str, list[int]]:
    """By key, its pair."""
    table = node.client.export("keyed_links", node.finish().epoch).to_pylist()
    return {it["key"]: sorted([int(it["from"]), int(it["to"])]) for it in table if it["op"] == "link"}


def as_csv(rows: list[tuple[int, ...]], header: str = "id,from,to") -> str:
    return "".join(f"{line}\n" for line in [header, *(",".join(map(str, row)) for row in rows)])


def test_overlapping_files_extracts_sorted_copies_and_racing_loads_count_each_row_once(node: Loader) -> None:
    rows = [(it, it % 97, 100 + it % 89) for it in range(3000)]
    parts = [rows[:2000], rows[1000:], rows[1500:1503], sorted(rows, key=lambda it: it[1:]), rows[:2000]]
    names = [node.write(f"{number}.csv", as_csv(part)) for number, part in enumerate(parts)]
    racing = [subprocess.Popen([PROGRAM, "load", it, *BY_ID, "--to", node.address], cwd=node.folder) for it in names]
    assert [it.wait(100) for it in racing] == [0] * len(names)
    node.load(*names, *BY_ID)
    assert held(node) == {str(key): [a, b] for key, a, b in rows}
    node.load(node.write("gone.csv", "id,op,from,to\n" + "".join(f"{it},delete,,\n" for it in range(3000))), *BY_ID)
    assert rings(node) == [] and not node.finish().loading


def test_with_no_version_the_last_row_of_the_last_load_wins(node: Loader) -> None:
    first, second = node.write("1.csv", as_csv([(1, 8, 9), (1, 1, 2)])), node.write("2.csv", as_csv([(1, 1, 3)]))
    for files, pair in ([first], [1, 2]), ([second], [1, 3]), ([first], [1, 2]), ([second, first], [1, 2]):
        node.load(*files, *BY_ID)
        assert held(node) == {"1": pair}
    node.client.send_keyed([{"id": 1, "from": 0, "to": 1}], source="cards", key="id")
    assert held(node) == {"1": [0, 1]}
    node.load(second, *BY_ID)
    assert held(node) == {"1": [1, 3]}
    node.refuse("no versions of its own", first, *BY_ID, "--version", "to")
    with pytest.raises(tidewater.Refused, match="no versions of its own"):
        node.client.send_keyed([{"id": 1, "from": 0, "to": 1}], source="cards", key="id", version="to")


def test_with_a_version_an_older_file_changes_nothing(node: Loader) -> None:
    new, old = as_csv([(1, 7, 1, 2)], "id,seq,a,b"), as_csv([(1, 6, 8, 9), (2, 6, 3, 4)], "id,seq,a,b")
    for text in new, old, new:
        node.load(node.write("a.csv", text), *BY_ID, "--version", "seq", "--columns", "from=a,to=b")
    node.client.send_keyed([{"id": 2, "seq": 5, "from": 5, "to": 6}], source="cards", key="id", version="seq")
    assert held(node) == {"1": [1, 2], "2": [3, 4]}


def test_replace_removes_the_other_keys_of_its_own_source_only(node: Loader) -> None:
    node.load(node.write("a.csv", as_csv([(1, 1, 2), (2, 3, 4)])), *BY_ID)
    node.load(node.write("b.csv", as_csv([(1, 5, 6)])), "--key", "id", "--source", "phones")
    node.load(node.write("c.csv", as_csv([(2, 3, 4), (3, 7, 8)])), *BY_ID, "--replace")
    assert rings(node) == [[3, 4], [5, 6], [7, 8]]
    node.client.send_keyed(pa.table({"id": [9], "from": [1], "to": [9]}), source="cards", key="id", replace=True)
    assert rings(node) == [[1, 9], [5, 6]]
    node.refuse("no rows", node.write("empty.csv", "id,from,to\n"), *BY_ID, "--replace")
    with pytest.raises(tidewater.Refused, match="no rows"):
        node.client.send_keyed([], source="cards", key="id", replace=True)
    assert rings(node) == [[1, 9], [5, 6]]
    node.load(node.write("none.csv", "id,op,from,to\n0,delete,,\n"), *BY_ID, "--replace")
    for name in "a.csv", "none.csv":
        node.load(name, "--key", "id", "--source", 'a "b", c', "--replace")
    assert rings(node) == [[5, 6]]


def test_every_format_and_python_give_a_key_of_several_columns_the_same_text(node: Loader) -> None:
    table = pa.table({"shop": ["a,b", "a", "c\\"], "till": ["c", "b,c", "d"], "from": [1, 3, 5], "to": [2, 4, 6]})
    keys, words = ["a\\,b,c,1", "a,b\\,c,3", "c\\\\,d,5"], ("--key", "shop,till,from", "--source", "tills")
    frame = table.to_pandas()
    for saved in as_parquet(table), as_feather(table), frame.to_csv(), frame.to_json(orient="records", lines=True):
        node.load(node.write("a", saved), *words, "--replace")
        assert sorted(held(node)) == sorted(keys)
    for rows in table, table.to_pylist(), frame, polars.DataFrame(table):
        node.client.send_keyed(rows, source="tills", key=["shop", "till", "from"], replace=True)
        assert sorted(held(node)) == sorted(keys)


def test_a_keyed_sighting_that_is_moved_or_shortened_takes_back_its_pair(node: Loader) -> None:
    node.load(node.write("a.csv", f"id,from,to,until\n1,1,2,{FAR}\n2,3,4,{FAR}\n3,7,8,\n"), *BY_ID)
    times = pandas.to_datetime([FAR, "2020-01-01T00:00:00Z"])
    frame = pandas.DataFrame({"id": [1, 2], "from": [1, 3], "to": [5, 4], "until": times})
    node.client.send_keyed(frame, source="cards", key="id")
    assert rings(node) == [[1, 5], [7, 8]]
    node.client.send_keyed([{"id": 3, "op": "delete", "from": None, "to": None}], source="cards", key="id")
    assert rings(node) == [[1, 5]]


def test_a_keyed_file_that_could_be_misread_is_refused(node: Loader) -> None:
    for text, cause in [
        ("id,from,to\n,1,2\n", "needs a key"),
        ("id,from,to\nNULL,1,2\n", "NULL"),
        ("from,to\n1,2\n", "id"),
        ("id,from,to\n1,2,\n", "the `op` `delete`"),
        ("id,from,to,delta\n1,1,2,-1\n", "`delta`"),
        ("id,from,to,is_deleted\n1,1,2,true\n", "`is_deleted`"),
        ("id,from,to,op\n1,1,2,d\n", "`link`, `delete`"),
        ("from,to,id\n1,2,3", "cut off"),
        ("id,version,from,to\n1,2,1,2\n1,1,3,4\n", "`--version version`"),
    ]:
        node.refuse(cause, node.write("a.csv", text), *BY_ID)
    node.refuse("column `b`", node.write("a.csv", "a,b,from,to\n1,,1,2\n"), "--key", "a,b", "--source", "cards")
    node.refuse("`delta`", node.write("delta=-1/a.csv", "id,from,to\n1,1,2\n"), *BY_ID)
    for fault in {"id": None}, {"id": 1.5}, {"version": 2}, {"delta": -1}, {"is_deleted": True}:
        row = {"id": 1, "from": 1, "to": 2} | fault
        for rows in [row], pa.Table.from_pylist([row]):
            with warnings.catch_warnings(action="ignore"), pytest.raises(tidewater.Refused):
                node.client.send_keyed(rows, source="phones", key="id")
    with pytest.raises(tidewater.Refused, match="only once"):
        node.client.send_keyed(iter([]), source="phones", key="id", replace=True)
    assert node.rows("keyed_links") == []
    node.load(node.write("a.csv", "id,from,to,op\n1,1,2,pay\n"), *BY_ID, "--ignore", "op", "--version", "id")
    assert rings(node) == [[1, 2]]


def test_keys_floors_and_horizons_outlast_a_checkpoint_a_lost_node_a_restart_and_a_restore(
    sites: Any, folder: Path
) -> None:
    def apply(site: Any, rows: list[tuple[object, ...]]) -> str:
        client = site.client()
        client.close(epoch := client.send(rows, input="keyed_links"))
        return str(client.wait_for(epoch).digest)

    stale = [("t", it, version, "link", it, 1000 + version, "") for it in range(300) for version in (1, 3, 5)]
    latest = [("t", it, 6, "delete" if it % 2 else "link", it % 7, 500 + it % 5, FAR) for it in range(300)]
    old = sites()
    right = apply(old, [*stale, *latest, ("t", "", 2, "floor", "", "", ""), ("t", "", 4, "horizon", "", "", "")])
    for epoch in range(1, PAST_A_CHECKPOINT):
        old.client().close(epoch)
    eventually(lambda: old.status()["checkpoint"])
    old.kill(2)
    assert apply(old, stale) == right
    old.stop()
    assert apply(old.start_all(), stale) == right
    old.back_up(folder.as_uri())
    new = sites(nodes=1, empty=True).restore(folder.as_uri(), old.client().wait_for(PAST_A_CHECKPOINT + 1))
    assert apply(new, stale) == right != apply(new, [("t", "", 7, "floor", "", "", "")]) == "0" * 16


def test_a_killed_load_is_finished_by_the_next_load_of_its_file(node: Loader) -> None:
    node.load(node.write("a.csv", as_csv([(-1, 1, 2)])), *BY_ID)
    node.write("a.csv", as_csv([(it, 10 + it % 2, 20) for it in range(200_000)]))
    command = [PROGRAM, "load", "a.csv", *BY_ID, "--replace", "--epoch-rows", "1", "--to", node.address]
    # Another producer's vote keeps the epoch open, so the load cannot end before it is killed.
    node.client.close(epoch := node.client.status()["open_epoch"], part=(0, 2))
    with subprocess.Popen(command, cwd=node.folder) as killed:
        eventually(lambda: node.client.get("/v1/bookmarks?prefix=loading-")["bookmarks"])
        killed.send_signal(signal.SIGKILL)
    node.client.close(epoch, part=(1, 2))
    node.load(node.write("a.csv", as_csv([(7, 3, 4)])), *BY_ID, "--replace")
    assert held(node) == {"7": [3, 4]} and not node.finish().loading


def test_a_source_takes_another_key_only_with_replace(node: Loader) -> None:
    node.load(node.write("a.csv", "p,q,from,to\n1,2,1,2\n"), "--key", "p,q", "--source", "s")
    rows, changed = [{"p": 1, "q": 2, "from": 1, "to": 3}], node.write("b.csv", "p,q,from,to\n1,2,1,3\n")
    node.refuse("has the key `p,q`", changed, "--key", "q,p", "--source", "s")
    with pytest.raises(tidewater.Refused, match="has the key `p,q`"):
        node.client.send_keyed(rows, source="s", key=["q", "p"])
    node.client.send_keyed(rows, source="s", key=["q", "p"], replace=True)
    node.refuse("has the key `q,p`", changed, "--key", "p,q", "--source", "s")
    node.load(changed, "--key", "Q,P", "--source", "s")
    assert held(node) == {"2,1": [1, 3]}
