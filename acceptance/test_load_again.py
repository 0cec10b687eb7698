"""`load` succeeds only if its rows are in force, in their order, whatever came before."""

import json
import os
import random
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path
from urllib.parse import urlencode

import pyarrow
import pytest
import tidewater
from loader import PROGRAM, Loader, as_parquet
from test_load_once import refusing

FAR = "2090-01-01T00:00:00Z"
BY_ID = ("--key", "id", "--source", "cards")
LOG = ("--input", "pair_changes")


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Loader]:
    with (loader := Loader(tmp_path)).client:
        yield loader


def pairs(node: Loader, output: str) -> list[tuple[int, ...]]:
    rows = node.client.export(output, node.finish().epoch).to_pylist()
    return sorted(tuple(sorted((it["from"], it["to"]))) for it in rows if it["from"] is not None)


def bookmarks(node: Loader, prefix: str) -> list[dict[str, object]]:
    return list(node.client.get(f"/v1/bookmarks?prefix={prefix}")["bookmarks"])


def unlink(node: Loader) -> None:
    node.client.send([(7, 9)], input="unlinks")
    node.finish()


def test_a_later_event_of_an_unlinked_pair_links_it_again_and_an_old_one_does_not(node: Loader) -> None:
    mapping = "--link", "customer=device"
    node.write("events/monday.csv", "payment,customer,device\n1,7,9\n")
    node.load("events", *mapping)
    unlink(node)
    assert "loaded already" in node.load("events", *mapping)
    assert pairs(node, "sightings") == []
    node.write("events/tuesday.csv", "payment,customer,device\n2,7,9\n")
    node.load("events", *mapping)
    assert pairs(node, "sightings") == [(7, 9)]


def test_events_that_release_0_6_recorded_are_still_known(node: Loader) -> None:
    record = {"opening": "", "rows": 1, "cluster": node.client.status()["cluster"], "batches": 1, "epoch": 0}
    node.finish()
    name = "load-141a0e08aeff93a3ca7ec257ee701b84f129f565066c4a69@sightings"
    query = f"name={name}&version=1&value={json.dumps(record, separators=(',', ':'))}"
    assert node.request("POST", f"/v1/bookmarks?{query}").status == 200
    node.write("events/monday.csv", "payment,customer,device\n1,7,9\n")
    assert "loaded already" in node.load("events", "--link", "customer=device")
    assert pairs(node, "sightings") == []


def test_events_that_are_known_only_by_their_sightings_are_refused_once_a_pair_has_changed(node: Loader) -> None:
    node.client.send([(7, 9, FAR)], input="sightings")
    record = {"opening": "", "rows": 1, "cluster": node.client.status()["cluster"], "batches": 1, "epoch": 0}
    node.finish()
    name = "load-141a0e08aeff93a3ca7ec257ee701b84f129f565066c4a69@sightings"
    query = f"name={name}&version=1&value={json.dumps(record, separators=(',', ':'))}"
    assert node.request("POST", f"/v1/bookmarks?{query}").status == 200
    mapping = "--link", "customer=device"
    node.write("events/monday.csv", "payment,customer,device\n1,7,9\n")
    node.load("events", *mapping)
    unlink(node)
    node.refuse("events/monday.csv", "events", *mapping)
    node.write("events/tuesday.csv", "payment,customer,device\n2,7,9\n")
    node.refuse("events/monday.csv and events/tuesday.csv give the same sightings", "events", *mapping)
    node.load("events/tuesday.csv", *mapping, "--tag", "again")
    assert pairs(node, "sightings") == [(7, 9)]


def test_a_growing_folder_of_unlinks_can_be_gone_through_again_and_keeps_new_links(node: Loader) -> None:
    words = "fixes", "--input", "unlinks"
    node.write("fixes/monday.csv", "from,to\n1,2\n")
    node.load(*words)
    node.client.send([(1, 2, 1), (3, 4, 1), (5, 6, 1)])
    node.finish()
    node.write("fixes/tuesday.csv", "from,to\n3,4\n")
    node.refuse("`--skip-loaded` passes over it; only if all its rows are meant anew, load it by itself", *words)
    node.write("fixes/wednesday.csv", "from,to\n5,6\n")
    node.load(*words, "--skip-loaded")
    assert pairs(node, "links") == [(1, 2)]


@contextmanager
def long_after_a_removal(node: Loader) -> Iterator[None]:
    node.client.send([(7, 9, 1), (7, 9, 1)])
    node.load(node.write("a.csv", "from,to,delta\n7,9,-1\n"))
    node.finish()
    with refusing(node, 410, "gone", lambda _, path: "/links" in path and "epoch=0" in path):
        yield


def test_a_late_repeat_of_a_removal_says_that_it_cannot_tell_and_has_a_safe_way_on(node: Loader) -> None:
    with long_after_a_removal(node):
        node.refuse("cannot say whether that pair has changed", "a.csv")
        node.load("a.csv", "--skip-loaded")
    assert node.rows() == [(7, 9, 1)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pair's old state has expired")
def test_known_bug_a_late_repeat_of_a_removal_needs_skip_loaded(node: Loader) -> None:
    with long_after_a_removal(node):
        node.load("a.csv")


def record_as_release_0_6(node: Loader, **changes: int) -> str:
    """Rewrites the only file's record, and returns its name."""
    (record,) = (it for it in bookmarks(node, "load-") if not str(it["name"]).startswith("load-rows-"))
    value = json.loads(str(record["value"])) | changes
    del value["writing"]
    query = urlencode({"name": record["name"], "version": int(str(record["version"])) + 1, "value": json.dumps(value)})
    assert node.request("POST", f"/v1/bookmarks?{query}").status == 200
    return str(record["name"])


def begin_as_release_0_6(node: Loader, first: str, rest: str, is_recorded: bool) -> None:
    """Leaves `log.csv` unfinished, with all the rows of its `first` batch applied."""
    first = "op,from,to,until\n" + first
    node.write("log.csv", first + rest)
    with refusing(node, 403, "forbidden", lambda method, _: method == "PUT"):
        node.refuse("unfinished", "log.csv", *LOG)
    node.address = node.client.addresses[0]
    producer = record_as_release_0_6(node, batches=int(is_recorded)).replace("@pair_changes", "-0")
    assert node.request("PUT", f"/v1/inputs/pair_changes/batches/{producer}/0", first.encode()).status == 200


@pytest.mark.parametrize("is_recorded", [False, True])
def test_the_part_of_a_log_that_release_0_6_sent_is_put_in_order(node: Loader, is_recorded: bool) -> None:
    begin_as_release_0_6(node, "add,1,2,\nadd,3,4,\nadd,5,6,\nunlink,1,2,\nunlink,3,4,\nadd,3,4,\n", "", is_recorded)
    words = "log.csv", node.write("next.csv", "op,from,to,until\nadd,3,4,\nadd,7,8,\n"), *LOG, "--allow-overlap"
    node.refuse("the rows of 2 unlinked pairs out of order", *words)
    assert node.finish().loading
    node.load(*words, "--redo-unlinks")
    assert node.rows() == [(3, 4, 2), (5, 6, 1), (7, 8, 1)]


@pytest.mark.parametrize(("name", "text"), [("links", "from,to\n7,9\n"), ("sightings", f"from,to,until\n7,9,{FAR}\n")])
@pytest.mark.parametrize("is_undone_first", [False, True])
def test_a_folders_file_that_release_0_6_loaded_is_checked_until_a_command_has_passed(
    node: Loader, name: str, text: str, is_undone_first: bool
) -> None:
    words = "inbox", "--input", name
    node.write("inbox/monday.csv", text)
    node.load(*words)
    record_as_release_0_6(node)
    if is_undone_first:
        unlink(node)
        node.refuse("would now change the link between `7` and `9`", *words)
    node.load(*words, *["--skip-loaded"] * is_undone_first)
    unlink(node)
    assert "loaded already" in node.load(*words)


@pytest.mark.parametrize("is_recorded", [False, True])
def test_a_log_that_release_0_6_began_is_finished_and_its_unlinks_hold(node: Loader, is_recorded: bool) -> None:
    begin_as_release_0_6(node, "add,1,2,\n" + "add,3,4,\n" * 63_999, "unlink,1,2,\nadd,5,6,\n", is_recorded)
    node.load("log.csv", *LOG, "--redo-unlinks")
    assert node.rows() == [(3, 4, 63_999), (5, 6, 1)]


def test_a_log_that_release_0_6_finished_out_of_order_is_named_and_can_be_put_in_order(node: Loader) -> None:
    begin_as_release_0_6(node, "add,1,2,\nunlink,1,2,\nadd,3,4,\n", "", is_recorded=True)
    node.load("--abandon")
    node.finish()
    node.refuse("0.6 may have applied its rows out of order", "log.csv", *LOG)
    node.load("log.csv", *LOG, "--redo-unlinks")
    assert (node.rows(), node.finish().loading) == ([(3, 4, 1)], False)


def test_an_unlink_that_release_0_6_applied_does_not_clear_a_later_link(node: Loader) -> None:
    begin_as_release_0_6(node, "unlink,1,2,\nadd,3,4,\nunlink,3,4,\n", "", is_recorded=True)
    node.finish()
    node.client.send([(1, 2, 1)])
    node.load("log.csv", *LOG, "--redo-unlinks", "--skip-loaded")
    assert node.rows() == [(1, 2, 1)]


@pytest.mark.parametrize(
    ("name", "text"), [("unlinks", "from,to\n9,007\n"), ("pair_changes", "op,from,to,until\nunlink,7,9,\n")]
)
def test_a_second_unlink_of_a_pair_is_refused_once_it_has_been_linked_again(node: Loader, name: str, text: str) -> None:
    node.write("fixes/a.csv", text)
    for tag, (link, row) in enumerate([("links", (7, 9, 1)), ("sightings", (7, 9, FAR))]):
        words = "fixes", "--input", name, "--tag", str(tag)
        node.load(*words)
        assert "loaded already" in node.load(*words)
        node.client.send([row], input=link)
        node.finish()
        node.refuse("would now change the link between", *words)
        node.refuse("would now change", *words, node.write("new.csv", text.replace("9", "8")), "--allow-overlap")
        node.load(*words[:-1], f"again-{tag}")
        assert pairs(node, link) == []


@pytest.mark.parametrize(("name", "text"), [("links", "from,to\n7,9\n"), ("sightings", f"from,to,until\n7,9,{FAR}\n")])
def test_a_skipped_file_whose_link_has_gone_is_refused(node: Loader, name: str, text: str) -> None:
    words = node.write("a.csv", text), "--input", name
    node.load(*words)
    assert "loaded already" in node.load(*words)
    unlink(node)
    node.refuse("with a new `--tag`", *words)


@pytest.mark.parametrize(("name", "text"), [("links", "from,to\n7,9\n"), ("sightings", f"from,to,until\n7,9,{FAR}\n")])
@pytest.mark.parametrize("later", ["monday.csv", "tuesday.csv"])
def test_a_folders_new_file_does_not_pass_for_an_old_one_whose_link_has_gone(
    node: Loader, name: str, text: str, later: str
) -> None:
    words, monday = ("inbox", "--input", name), node.folder / "inbox/monday.csv"
    node.write("inbox/monday.csv", text)
    os.utime(monday, (0, 0))
    node.load(*words)
    unlink(node)
    assert "loaded already" in node.load(*words)
    monday.unlink()
    node.write(f"inbox/{later}", text)
    node.refuse(f"inbox/{later} were loaded before", *words)
    node.refuse("would now change", *words, node.write("new.csv", text.replace("7,9", "1,2")))
    node.refuse("would now change", *words, "--at", "now")
    node.load(*words, "--skip-loaded")
    node.load(f"inbox/{later}", *words[1:], "--tag", "again")
    assert pairs(node, name) == [(1, 2), (7, 9)]


def test_a_copy_of_a_growing_folder_is_taken_though_its_later_files_take_links_back(node: Loader) -> None:
    days = ["7,9,1\n1,2,1\n", "7,9,-1\n3,4,1\n", "1,2,-1\n5,6,1\n"]
    for today in range(len(days)):
        for day in range(today + 1):
            node.write(f"copy-{today}/{day}.csv", "from,to,delta\n" + days[day])
        node.load(f"copy-{today}", "--new")
    assert node.rows() == [(3, 4, 1), (5, 6, 1)]


def test_a_folder_that_was_renamed_is_taken_after_a_later_file_has_taken_a_link_back(node: Loader) -> None:
    head = "from,to,delta\n"
    node.write("a/1.csv", head + "7,9,1\n1,2,1\n")
    node.load("a", "--new")
    node.write("b/1.csv", head + "7,9,1\n1,2,1\n")
    for name, rows in ("b/2.csv", "7,9,-1\n3,4,1\n"), ("b/3.csv", "5,6,1\n"):
        node.write(name, head + rows)
        node.load("b", "--new")
    assert node.rows() == [(1, 2, 1), (3, 4, 1), (5, 6, 1)]


def test_a_file_with_old_rows_is_refused_though_it_follows_the_file_that_took_them_back(node: Loader) -> None:
    days = ["7,9,1\n", "7,9,-1\n3,4,1\n", "7,9,1\n"]
    for today, day in (0, 0), (1, 0), (1, 1), (2, 1), (2, 2):
        node.write(f"window-{today}/{day}.csv", "from,to,delta\n" + days[day])
    node.load("window-0", "--new")
    node.load("window-1", "--new")
    node.refuse("between `7` and `9`", "window-2", "--new")


def test_a_file_with_old_rows_is_refused_though_a_new_file_sights_its_pair(node: Loader) -> None:
    head, flags = "from,to,until\n", ("--input", "sightings", "--new")
    node.load(node.write("monday.csv", head + f"17,19,{FAR}\n"), *flags)
    node.load(node.write("undo.csv", "from,to\n17,19\n"), "--input", "unlinks", "--new")
    node.write("in/1.csv", head + f"17,19,{FAR}\n")
    node.write("in/2.csv", head + f"17,19,2020-01-01T00:00:00Z\n11,12,{FAR}\n13,14,{FAR}\n")
    node.refuse("between `17` and `19`", "in", *flags)


def test_a_skipped_removal_is_refused_only_if_its_pair_has_changed_since(node: Loader) -> None:
    node.client.send([(7, 9, 1), (7, 9, 1), (1, 2, 1)])
    node.load(node.write("a.csv", "from,to,delta\n7,9,-1\n1,2,-1\n"))
    assert "loaded already" in node.load("a.csv")
    node.client.send([(1, 2, 1)])
    node.finish()
    node.refuse("between `1` and `2`", "a.csv")


@pytest.mark.parametrize("epoch_rows", ["1", "1000000"])
def test_a_log_of_pair_changes_gives_the_links_of_its_order_however_it_is_cut(node: Loader, epoch_rows: str) -> None:
    draw, sums, sighted, names = random.Random(1), dict[tuple[int, int], int](), set(), []
    for name, rows in ("a.csv", 140_000), ("b.csv", 3000), ("c.csv", 3000):
        lines = ["op,from,to,until\n"]
        for op in draw.choices(["add", "add", "remove", "sight", "unlink"], k=rows):
            pair = (low := draw.randrange(20_000), low + 1)
            sums[pair] = 0 if op == "unlink" else sums.get(pair, 0) + {"add": 1, "remove": -1, "sight": 0}[op]
            {"sight": sighted.add, "unlink": sighted.discard}.get(op, id)(pair)
            one, other = draw.sample(pair, 2)
            lines.append(f"{op},{one},{draw.choice(['', '0'])}{other},{FAR if op == 'sight' else ''}\n")
        names.append(node.write(name, "".join(lines)))
    node.load(*names, *LOG, "--epoch-rows", epoch_rows, "--allow-overlap")
    assert node.rows() == sorted((*pair, it) for pair, it in sums.items() if it)
    assert pairs(node, "sightings") == sorted(sighted)


def test_a_folder_of_pair_changes_is_refused_if_its_files_order_matters(node: Loader) -> None:
    node.write("log/a.csv", "op,from,to,until\nadd,1,2,\nadd,3,4,\n")
    node.write("log/b.csv", "op,from,to,until\nunlink,2,1,\n")
    node.refuse("no order", "log", *LOG)
    node.write("log/b.csv", "op,from,to,until\nunlink,5,6,\n")
    node.load("log", *LOG)
    assert pairs(node, "links") == [(1, 2), (3, 4)]


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_a_copy_of_a_keyed_source_knows_its_versions_and_its_keys_columns(node: Loader, kind: str) -> None:
    rows = [{"id": 1, "other": 2, "from": 7, "to": 9}]
    node.load(node.write("a.csv", "id,other,from,to\n1,2,7,8\n"), *BY_ID)
    (era,) = bookmarks(node, "era-")
    ahead = f"name={era['name']}&version=2&value=9000000000000000+0"
    assert node.request("POST", f"/v1/bookmarks?{ahead}").status == 200
    node.load("a.csv", *BY_ID)
    with (new := Loader(node.folder / "new")).client:
        for name in "keyed_links", "keyed_horizons":
            assert node.run("export", name, "--out", f"new/{name}.{kind}").returncode == 0
            new.load(f"{name}.{kind}", "--input", "keyed_links")
        new.write("b.csv", "id,other,from,to\n1,2,7,9\n")
        new.refuse("no versions of its own", "b.csv", *BY_ID, "--version", "other")
        new.refuse("has the key `id`", "b.csv", "--key", "other", "--source", "cards")
        with pytest.raises(tidewater.Refused, match="no versions of its own"):
            new.client.send_keyed(rows, source="cards", key="id", version="other")
        with pytest.raises(tidewater.Refused, match="has the key `id`"):
            new.client.send_keyed(rows, source="cards", key="other")
        new.load("b.csv", *BY_ID)
        assert pairs(new, "keyed_links") == [(7, 9)]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_failed_keyed_load_is_finished_from_any_folder(node: Loader, is_replaced: bool) -> None:
    with refusing(node, 403, "forbidden", lambda method, _: method == "PUT"):
        node.refuse("unfinished", node.write("a.csv", text := "id,from,to\n1,1,2\n"), *BY_ID)
    node.address = node.client.addresses[0]
    node.load(node.write("other.csv", "id,from,to\n1,3,4\n"), *BY_ID)
    assert node.finish().loading
    node.load(*(["other.csv", "--replace"] if is_replaced else [node.write("elsewhere/b.csv", text)]), *BY_ID)
    assert not node.finish().loading


def test_a_refused_keyed_load_leaves_its_source_as_it_was(node: Loader) -> None:
    node.write("a.csv", "id,seq,from,to\n1,1,1,2\n")
    node.refuse("`--at`", "a.csv", "--key", "seq", "--source", "cards", "--at", "March")
    node.load("a.csv", *BY_ID, "--version", "seq")


def test_a_folder_of_many_files_is_marked_and_recorded_a_part_at_a_time(node: Loader) -> None:
    def count(prefix: str) -> int:
        return len(bookmarks(node, prefix))

    for it in range(2003):
        node.write(f"many/{it:04}.csv", f"from,to\n{2 * it},{2 * it + 1}\n")
    # Its lines fill the pipe, so it cannot reach the last file before that has changed.
    words = [PROGRAM, "load", "many", "--json", "--to", node.address]
    with subprocess.Popen(words, cwd=node.folder, stdout=subprocess.PIPE, pipesize=4096) as load:
        assert load.stdout and load.stdout.readline()
        node.write("many/2002.csv", "from,to\n1,1\n")
        load.stdout.read()
    assert (load.returncode, count("loading-"), node.finish().loading) == (1, 3, True)
    node.write("many/2002.csv", "from,to\n4004,4005\n")
    node.refuse("the first 2000 files are saved, and the load is unfinished", "many", "--at", "2020-01-01T00:00:00Z")
    node.load("many")
    assert (node.rows(), count("loading-")) == ([(2 * it, 2 * it + 1, 1) for it in range(2003)], 0)


def test_a_source_refuses_times_in_its_keys_that_are_spelt_in_another_way(node: Loader) -> None:
    def delete(spelling: str, key: int = 1) -> str:
        return node.write("a.csv", f"id,made,from,to,op\n{key},{spelling},,,delete\n")

    made, words = [datetime(2027, 1, 5, 10, microsecond=it, tzinfo=UTC) for it in (0, 5000)], ("--key", "id,made")
    table = pyarrow.table({"id": [1, 2], "made": made, "from": [7, 7], "to": [8, 9]})
    node.load(node.write("a.parquet", as_parquet(table)), *words, "--source", "typed")
    for spelling in "2027-01-05 10:00:00", "2027-01-05T10:00:00.000Z", "2027-01-05T10:00:00+00:00":
        node.refuse("could have two keys", delete(spelling), *words, "--source", "typed")
        rows = [{"id": 1, "made": spelling, "from": 7, "to": 8}]
        for given in rows, pyarrow.Table.from_pylist(rows):
            with pytest.raises(tidewater.Refused, match="from a column of times"):
                node.client.send_keyed(given, source="typed", key=["id", "made"])
    node.load(delete("2027-01-05T10:00:00Z"), *words, "--source", "typed")
    assert pairs(node, "keyed_links") == [(7, 9)]
    rows = [{"id": 2, "made": "2027-01-05T10:00:00.005Z", "from": 7, "to": 9, "op": "delete"}]
    node.client.send_keyed(rows, source="typed", key=["id", "made"])
    assert pairs(node, "keyed_links") == []

    node.load(delete("2027-01-05 10:00:00"), *words, "--source", "text")
    node.refuse("could have two keys", "a.parquet", *words, "--source", "text")
    node.load("a.parquet", *words, "--source", "text", "--replace")
