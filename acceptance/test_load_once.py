"""`load` succeeds only if these very rows are saved, once."""

import gzip
import json
import random
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import chain
from urllib.parse import parse_qs, urlencode, urlsplit

import pyarrow
import pytest
import urllib3
from loader import PROGRAM, Loader, NotRefused, as_parquet

EPOCHS_THAT_FORGET = 305


@pytest.fixture
def node(tmp_path):
    with (loader := Loader(tmp_path)).client:
        yield loader


def links(accounts, delta="1"):
    return "from,to,delta\n" + "".join(f"{it},{it + 1},{delta}\n" for it in accounts)


def bookmarks(node, prefix=""):
    return node.request("GET", f"/v1/bookmarks?prefix={prefix}").json()["bookmarks"]


def set_bookmark(node, name, version, value):
    assert (
        node.request("POST", "/v1/bookmarks?" + urlencode({"name": name, "version": version, "value": value})).status
        == 200
    )


def delete_bookmarks(node, prefix):
    for it in bookmarks(node, prefix):
        set_bookmark(node, it["name"], it["version"] + 1, "")


@contextmanager
def refusing(node, status, code, refuses):
    """Has commands reach the node through a proxy, which gives this problem to each request that it `refuses`."""

    class Proxy(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_any(self):
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            if refuses(self.command, self.path):
                return self.reply(status, [json.dumps({"status": status, "code": code, "outcome": "refused"}).encode()])
            url = f"http://{node.client.addresses[0]}{self.path}"
            real = node.pool.request(self.command, url, body=body, headers=dict(self.headers), preload_content=False)
            if self.path == "/v1/status" and refuses("PUT", ""):
                return self.reply(200, [json.dumps(real.json() | {"refusing_input": "memory is short"}).encode()])
            self.reply(real.status, real.stream())

        def reply(self, status, pieces):
            self.send_response(status)
            self.send_header("tidewater-cluster", cluster)
            self.send_header("transfer-encoding", "chunked")
            self.send_header("connection", "close")
            self.end_headers()
            with suppress(OSError, urllib3.exceptions.HTTPError):
                for piece in chain(pieces, [b""]):
                    self.wfile.write(b"%x\r\n%s\r\n" % (len(piece), piece))

        do_GET = do_PUT = do_POST = do_any

    cluster = node.client.status()["cluster"]
    with ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        node.address = f"127.0.0.1:{proxy.server_port}"
        try:
            yield
        finally:
            proxy.shutdown()


def test_a_copy_that_is_sorted_edited_or_respelled_is_refused(node):
    accounts = list(range(0, 2000, 2))
    node.load(node.write("a.csv", links(accounts)))
    for copy in links(accounts[::-1]), links([9000, *accounts]), links(accounts[300:]), links(accounts, "+1"):
        node.refuse("the same rows as an earlier load of 1000 rows", node.write("a.csv", copy))
    node.refuse(
        "the same rows as c.csv", node.write("b.csv", links([5000, 5002])), node.write("c.csv", links([5002, 5000]))
    )
    assert node.rows() == [(it, it + 1, 1) for it in accounts]

    node.load(node.write("few.csv", links([*range(3000, 5000, 2), *random.Random(1).sample(accounts, 50)])))
    node.load("a.csv", "--allow-overlap")
    assert "loaded already" in node.load("a.csv")
    assert sum(row[2] for row in node.rows()) == 3050


def test_a_cumulative_export_of_repeated_pairs_is_refused(node):
    payments = random.Random(1).choices(range(500), k=7500)
    node.load(node.write("a.csv", links(reversed(payments[:5000]))))
    node.refuse("many of the same rows", node.write("b.csv", links(reversed(payments))))


def test_exports_of_repeated_pairs_that_share_payments_are_refused(node: Loader) -> None:
    pairs = random.Random(1).choices(range(500), k=10_000)
    payments = [{"payment": number, "from": pair, "to": pair + 1} for number, pair in enumerate(pairs)]
    lines = ["{payment},{from},{to}\n".format_map(it) for it in payments]
    node.load(node.write("a.csv", "payment,from,to\n" + "".join(lines[:5000])))
    for export in (
        "payment,from,to\n" + "".join(lines[2000:7500]),
        as_parquet(pyarrow.Table.from_pylist(payments[2000:7500])),
    ):
        node.refuse("many of the same rows", node.write("b", export))
    node.load(node.write("c.csv", "payment,from,to\n" + "".join(lines[5000:])))


@pytest.mark.parametrize("columns", ["", "row,", "shuffled,", "day,", "row,payment,", "day,payment,"])
def test_exports_of_repeated_pairs_are_refused_unless_a_column_tells_them_apart(node: Loader, columns: str) -> None:
    pairs, names = random.Random(1).choices(range(500), k=10_000), f"{columns}from,to".split(",")

    def export(start: int, end: int) -> str:
        shuffled = random.Random(start).sample(range(1, end - start + 1), end - start)
        rows = [
            {"row": row, "shuffled": shuffled[row], "day": end, "payment": it, "from": pairs[it], "to": pairs[it] + 1}
            for row, it in enumerate(range(start, end))
        ]
        lines = [names, *([str(row[name]) for name in names] for row in rows)]
        return node.write(f"{start}.csv", "".join(",".join(line) + "\n" for line in lines))

    node.load(export(0, 5000))
    node.refuse("many of the same rows", export(2000, 7500))
    if "payment" in columns:
        node.load(export(5000, 10_000))
    else:
        node.refuse("many of the same rows", export(5000, 10_000))
        node.load("5000.csv", "--allow-overlap")
    assert sum(row[2] for row in node.rows()) == 10_000


def test_overlapping_exports_of_bare_pairs_are_refused_in_one_command_too(node: Loader) -> None:
    payments = random.Random(1).choices(range(500), k=7500)
    files = node.write("a.csv", links(payments[:5000])), node.write("b.csv", links(payments[2000:]))
    node.refuse("may be a part of", *files)
    node.load(*files, "--new")


def test_a_date_and_a_time_tell_rows_apart_together(node: Loader) -> None:
    lines = [f"03-{it // 1000 + 1},{it // 100 % 10}:00,{it % 100},{it % 100 + 1}\n" for it in range(30_000)]
    lines = [it for it, draw in zip(lines, random.Random(1).randbytes(len(lines)), strict=True) if draw < 128]
    a, b, c = (
        node.write(f"{start}.csv", "date,time,from,to\n" + "".join(lines[start:end]))
        for start, end in [(0, 7000), (4000, 9000), (7000, 12_000)]
    )
    node.refuse("many of the same rows", a, b)
    node.load(a, c)


def test_a_days_payments_are_taken_after_a_long_history_of_the_same_pairs(node: Loader) -> None:
    pairs = [*random.Random(1).choices(range(500), k=42_000), *range(500, 550)]
    lines = [f"p{number},{pair},{pair + 1}\n" for number, pair in enumerate(pairs)]
    for some in lines[:40_000], lines[40_000:]:
        node.load(node.write("a.csv", "payment,from,to\n" + "".join(some)))
    node.refuse("nothing was sent", node.write("a.csv", "payment,from,to\n" + "".join(lines[5000:7000])))


def test_a_load_that_failed_while_it_recorded_its_files_goes_on(node: Loader) -> None:
    payments = random.Random(1).choices(range(500), k=24_000)
    parts = [node.write("a.csv", links(payments[:15_000])), node.write("b.csv", links(payments[15_000:21_000]))]
    with refusing(node, 403, "forbidden", lambda method, _: method == "POST" and bool(bookmarks(node, "load-rows-"))):
        node.refuse("cannot record", *parts, "--new")
    node.address = node.client.addresses[0]
    node.load(*parts, "--new")
    node.refuse("many of the same rows", *parts, node.write("c.csv", links(payments[21_000:])), "--new")
    assert sum(row[2] for row in node.rows()) == 21_000


def test_a_table_is_refused_after_a_small_sample_of_it(node: Loader) -> None:
    accounts = range(0, 400_000, 2)
    node.load(node.write("trial.csv", links(random.Random(1).sample(accounts, 30))))
    node.refuse("the same rows as an earlier load of 30 rows", node.write("all.csv", links(accounts)))


def test_columns_of_different_names_do_not_tell_two_exports_apart(node: Loader) -> None:
    payments = list(enumerate(random.Random(1).choices(range(500), k=7500)))
    node.load(node.write("a.csv", "id,from,to\n" + "".join(f"p{n},{it},{it + 1}\n" for n, it in payments[:5000])))
    export = "second,from,to\n" + "".join(f"{n},{it},{it + 1}\n" for n, it in payments[2000:])
    node.refuse("many of the same rows", node.write("b.csv", export))


def test_a_small_extract_with_a_removal_is_refused(node: Loader) -> None:
    node.load(node.write("a.csv", links(range(5000)) + "7,8,-1\n"))
    for extract in "7,8,-1\n", "6,7,1\n7,8,1\n7,8,-1\n":
        node.refuse("would add or remove no link", node.write("b.csv", links([]) + extract), "--new")
    node.load(node.write("c.csv", links([6]) + "9,10,-1\n"), "--new")


def test_a_small_extract_is_refused_even_if_it_removes_a_pair_that_is_still_linked(node: Loader) -> None:
    node.load(node.write("a.csv", links([7, *range(5000)]) + "7,8,-1\n"))
    node.refuse("give `--new`", node.write("b.csv", links([7], "-1")))
    node.refuse("would add or remove no link", node.write("c.csv", links([8])), "--new")
    node.load("b.csv", "--new")


@pytest.mark.parametrize("rows", [1, 3, 50])
def test_a_small_extract_is_refused_beside_its_whole_and_a_small_part_is_not(node: Loader, rows: int) -> None:
    node.write("table/a.csv", links(range(100_000)))
    node.write("table/b.csv", links(range(500, 500 + rows)))
    node.refuse("b.csv may be a part of table/a.csv", "table")
    node.write("table/b.csv", links(range(100_000, 100_000 + rows)))
    node.load("table")


@pytest.mark.parametrize("rows", [40, 150])
def test_a_wide_extract_is_refused_beside_its_whole(node: Loader, rows: int) -> None:
    node.write("table/a.csv", links(range(60_000)))
    node.write(
        "table/b.csv", "from,to,raw\n" + "".join(f"{it},{it + 1},{'x' * 2000}\n" for it in range(500, 500 + rows))
    )
    node.refuse("b.csv may be a part of table/a.csv", "table")


def test_an_extract_is_refused_beside_its_whole_in_a_pipe(node: Loader) -> None:
    whole = links(range(60_000)).encode()
    node.refuse("b.csv may be a part of", "-", node.write("b.csv", links(range(500, 540))), "--complete", pipe=whole)


def test_a_resumed_load_refuses_an_extract_that_has_joined_its_folder(node: Loader) -> None:
    node.write("table/a.csv", links(range(5000)))
    with refusing(node, 403, "forbidden", lambda method, _: method == "PUT"):
        assert node.run("load", "table").returncode == 1
    node.address = node.client.addresses[0]
    assert bookmarks(node, "loading-")
    node.write("table/b.csv", links(range(500, 503)))
    node.refuse("b.csv may be a part of table/a.csv", "table")
    node.write("table/b.csv", links(range(6000, 6003)))
    node.load("table")
    assert node.rows() == [(it, it + 1, 1) for it in [*range(5000), *range(6000, 6003)]]


def test_a_load_of_many_files_does_not_take_its_first_for_another_load(node: Loader) -> None:
    payments = random.Random(1).choices(range(500), k=14_000)
    node.write("table/0000.csv", links(payments[:5000]))
    for it in range(1, 2000):
        node.write(f"table/{it:04}.csv", links([1000 + it]))
    last = node.write("table/2000.csv", links(payments[5000:]))
    # Its lines fill the pipe, so it cannot reach the last file before that has changed.
    words = [PROGRAM, "load", "table", "--new", "--json", "--to", node.address]
    with subprocess.Popen(
        words, cwd=node.folder, stdout=subprocess.PIPE, stderr=subprocess.PIPE, pipesize=4096
    ) as load:
        assert load.stdout and load.stdout.readline()
        node.write(last, links([1]))
        assert b"has changed" in load.communicate()[1]
    node.write(last, links(payments[5000:]))
    # Now it is as if the load had been killed before it recorded the last file.
    (record,) = (it for it in bookmarks(node, "load-") if '"rows":9000,' in it["value"])
    delete_bookmarks(node, record["name"])
    node.load("table", "--new")
    assert (sum(row[2] for row in node.rows()), bookmarks(node, "loading-")) == (15_999, [])


def test_an_export_with_a_sum_of_over_a_million_is_loaded_on_the_users_word(node: Loader) -> None:
    node.load(node.write("a.csv", "from,to,sum\n1,2,1000000\n1,2,1\n"))
    assert node.run("export", "links", "--out", "links.csv").returncode == 0
    with (new := Loader(node.folder / "new")).client:
        new.refuse("--allow-large-sums", "../links.csv")
        new.load("../links.csv", "--allow-large-sums")
        assert new.rows() == [(1, 2, 1_000_001)]


def test_a_copy_is_refused_if_its_original_begins_to_load_at_the_same_moment(node: Loader) -> None:
    accounts, direct = range(0, 2000, 2), node.address
    original = [[PROGRAM, "load", node.write("a.csv", links(accounts)), "--to", direct]]

    def load_the_original_before_the_first_write(method: str, path: str) -> bool:
        if original and method == "POST" and path.startswith("/v1/bookmarks"):
            subprocess.run(original.pop(), cwd=node.folder, check=True, capture_output=True)
        return False

    with refusing(node, 503, "unavailable", load_the_original_before_the_first_write):
        for _ in range(2):
            node.refuse("many of the same rows", node.write("b.csv", links(accounts[::-1])))
    assert (node.rows(), node.finish().loading) == ([(it, it + 1, 1) for it in accounts], False)


def test_a_load_that_gives_way_withdraws_no_file_that_its_twin_is_loading(node: Loader) -> None:
    """The twin passes its check and sends. A copy's record then comes and goes, as that of a third load would."""
    accounts, direct = range(0, 2000, 2), node.address
    node.write("a.csv", links(accounts))
    node.write("b.csv", links(accounts[::-1]))
    with (other := Loader(node.folder / "other")).client:
        other.load("../b.csv")
        rival = {it["name"]: it["value"] for it in bookmarks(other, "load-")}

    def let_the_others_in_before_the_first_write(method: str, path: str) -> bool:
        if not bookmarks(node) and method == "POST" and path.startswith("/v1/bookmarks"):
            subprocess.run([PROGRAM, "load", "a.csv", "--to", direct], cwd=node.folder, check=True)
            for name, value in rival.items():
                set_bookmark(node, name, 1, value)
        return False

    with refusing(node, 503, "unavailable", let_the_others_in_before_the_first_write):
        node.run("load", "a.csv")
    node.address = direct
    for name in rival:
        delete_bookmarks(node, name)
    node.refuse("many of the same rows", "b.csv")
    assert node.rows() == [(it, it + 1, 1) for it in accounts]


def test_keyed_loads_that_a_quicker_one_has_passed_do_not_refuse_each_other(node: Loader) -> None:
    """Both ask for the source's era before a third load has taken one, and are answered after."""
    words = [PROGRAM, "load", node.write("a.csv", "id,from,to\n1,1,2\n"), "--key", "id", "--source", "a", "--to"]
    direct, asked = node.address, []
    have_asked = threading.Barrier(2, lambda: subprocess.run([*words, direct], cwd=node.folder, check=True))
    have_chosen = threading.Barrier(2)

    def hold_both(method: str, path: str) -> bool:
        if method == "GET" and "era-" in path:
            asked.append(path)
            if len(asked) <= 2:
                have_asked.wait(100)
        elif method == "GET" and "key-" in path:
            have_chosen.wait(100)
        return False

    with refusing(node, 503, "unavailable", hold_both):
        loads = [subprocess.Popen([*words, node.address], cwd=node.folder) for _ in range(2)]
        assert [it.wait(100) for it in loads] == [0, 0]


def test_a_partition_with_the_rows_of_an_earlier_one_is_not_skipped(node: Loader) -> None:
    node.load(node.write("day=1/a.csv", links([7])))
    assert "loaded already" in node.load(node.write("moved/day=1/a.csv", links([7])))
    node.refuse("another partition", node.write("day=3/a.csv", links([7])))


def test_another_file_with_the_same_pairs_is_not_skipped(node):
    texts = [f"hour,from,to,delta\n{hour},7,9,{delta}\n" for hour, delta in enumerate([1, -1, 1])]
    hours = [node.write(f"{hour}.csv", text) for hour, text in enumerate(texts)]
    node.refuse("2.csv has the same rows as 0.csv", *hours)
    node.load(*hours[:2], "./0.csv")
    node.refuse("may differ from it in `hour`", hours[2])
    assert "loaded already" in node.load(node.write("0.gz", gzip.compress(texts[0].encode())))
    node.load(hours[2], "--tag", "2")
    assert node.rows() == [(7, 9, 1)]


def test_a_file_that_an_earlier_release_recorded_is_still_known(node):
    record = {
        "opening": "22b96af7",
        "rows": 2,
        "cluster": node.client.status()["cluster"],
        "batches": 1,
        "epoch": node.finish().epoch,
    }
    set_bookmark(node, "load-fa36b1960b34f3ccfdce01372f477b5c25145f79180641d2@links", 1, json.dumps(record))
    assert "loaded already" in node.load(node.write("a.csv", "from,to,note\n1,2,a\n3,4,b\n"))
    node.refuse("the same rows", node.write("a.csv", links([1, 3, 5])))


@pytest.mark.parametrize("taken", [0, 3, 2**64 - 1])
def test_batch_ids_that_another_sender_used_up_are_not_taken_for_applied(node, tmp_path_factory, taken):
    node.keep_little()
    # Nine batches, so that the first lane has two.
    text = "from,to,sum\n1,2,550000\n"
    with (other := Loader(tmp_path_factory.mktemp("other"))).client:
        other.load(other.write("a.csv", text))
        producer = bookmarks(other)[0]["name"].replace("@links", "-0")
    assert node.request("PUT", f"/v1/inputs/links/batches/{producer}/{taken}", b"from,to,delta\n").status == 200
    for _ in range(2):
        for _ in range(EPOCHS_THAT_FORGET):
            node.finish()
        node.refuse("another sender has used this file's batch ids", node.write("a.csv", text))
    assert node.finish().loading


def test_forgotten_batches_are_proved_by_later_ones_and_the_named_epoch_has_them(node):
    node.keep_little()
    node.finish()
    node.load(node.write("a.csv", "from,to,sum\n1,2,550000\n"))
    for _ in range(EPOCHS_THAT_FORGET):
        node.finish()
    delete_bookmarks(node, "load-")
    for _ in range(2):
        named = json.loads(node.load("a.csv", "--json").splitlines()[-1])["epoch"]
        assert node.client.export("links", named)["sum"].to_pylist() == [550_000]


def test_the_bookmarks_of_another_input_hold_up_no_load(node):
    set_bookmark(node, "loading-0@flags", 1, "/dev/stdin")
    assert "another load was unfinished" in node.load("-", pipe=b"from,to\n1,2\nend\n")
    set_bookmark(node, bookmarks(node, "load-")[0]["name"].replace("@links", "@flags"), 1, "x")
    assert "loaded already" in node.load("-", pipe=b"from,to\n1,2\nend\n")
    assert node.load("--abandon", "--input", "links") == ""
    assert "abandoned" in node.load("--abandon", "--input", "flags")


def test_the_bookmarks_of_another_input_make_replay_close_no_epoch(node):
    progress = {"read": {"pieces": 0, "epochs": 50, "fingerprint": 0}, "acknowledged": 50, "has_ended": True}
    set_bookmark(node, "workload-part-9@flags", 1, json.dumps(progress))
    node.write("a.csv", "epoch,from,to,delta\n0,1,2,1\n2,2,3,1\nend\n")
    with ThreadPoolExecutor() as pool:
        runs = list(pool.map(lambda part: node.run("replay", "a.csv", "--part", f"{part}/2"), range(2)))
    assert ([it.returncode for it in runs], node.client.status()["open_epoch"]) == ([0, 0], 3)


def test_a_cluster_that_is_full_of_bookmarks_forgets_old_files_or_is_left_unmarked(node):
    def is_full(method, path):
        names = {it["name"] for it in bookmarks(node)}
        return method == "POST" and len(names.union(parse_qs(urlsplit(path).query).get("name", []))) > most

    with refusing(node, 413, "too-large", is_full):
        most = 1
        node.refuse("cannot record", node.write("a.csv", links([0])))
        assert not node.finish().loading
        most = 5
        for account in *range(0, 12, 2), 0:
            node.load(node.write("a.csv", links([account])), "--allow-overlap" if account == 0 else "--new")
        node.refuse("has forgotten", node.write("a.csv", links([20])))
    assert (node.rows(), node.finish().loading) == ([(it, it + 1, 1) for it in range(0, 12, 2)], False)


def test_a_load_that_is_refused_until_its_epoch_closes_closes_it(node):
    with refusing(
        node, 429, "overloaded", lambda method, _: method == "PUT" and node.client.status()["open_epoch"] == 0
    ):
        assert "epoch 1 is final, with all 1 rows" in node.load(node.write("a.csv", links([0])))
    assert node.client.wait_for(0).loading


def test_a_load_goes_on_closing_epochs_until_the_history_that_fills_the_memory_has_expired(node: Loader) -> None:
    with refusing(
        node, 429, "overloaded", lambda method, _: method == "PUT" and node.client.status()["open_epoch"] < 3
    ):
        assert "epoch 3 is final, with all 1 rows" in node.load(node.write("a.csv", links([0])))


@pytest.mark.parametrize("other", ["voter", "replay", "abandoned replay"])
def test_a_load_closes_no_epoch_that_another_producer_is_filling(node, other):
    workload = b"epoch,from,to,delta\n0,1,2,1\n1,2,3,1\n1,3,4,1\nend\n"
    if other == "voter":
        node.finish()
        node.request("POST", "/v1/epochs/1/close?part=0/2")
    else:
        assert b"epoch 1 stays open" in node.run("replay", "-", pipe=workload[:-12]).stderr
    words = [PROGRAM, "load", node.write("a.csv", "account\n1\n"), "--input", "flags", "--to", node.address]
    with subprocess.Popen(words, cwd=node.folder, stderr=subprocess.PIPE) as load:
        assert any(b"waiting for epoch 1 to close" in line for line in load.stderr)
        assert node.client.status()["open_epoch"] == 1
        if other == "voter":
            node.request("POST", "/v1/epochs/1/close?part=1/2")
        elif other == "replay":
            assert node.run("replay", "-", pipe=workload).returncode == 0 and node.client.ring(1, 1).size == 4
        else:
            assert node.load("--abandon") == "" and bookmarks(node, "workload-unfinished-")
            node.load("--abandon-replay")
        assert load.wait() == 0
    assert "epoch 2 is final" in node.load(node.write("b.csv", links([7])))


def test_a_load_overrides_no_vote_that_waits_for_its_batches(node):
    node.request("POST", "/v1/epochs/0/close?after=links/feed/1")
    words = [PROGRAM, "load", node.write("a.csv", links([7])), "--to", node.address]
    with subprocess.Popen(words, cwd=node.folder, stderr=subprocess.PIPE) as load:
        assert any(b"waiting for epoch 0 to close" in line for line in load.stderr)
        node.client.send([(1, 2, 1)], epoch=0, batch_id=("feed", 0))
        assert load.wait() == 0
    assert node.client.wait_for(0).changes == 2


@pytest.mark.xfail(strict=True, raises=NotRefused, reason="new rows may well repeat a few old ones")
def test_known_bug_files_that_share_a_few_of_their_rows_are_both_applied(node: Loader) -> None:
    node.load(node.write("a.csv", links(range(5000))))
    node.refuse("nothing was sent", node.write("b.csv", links(range(4500, 9500))))
