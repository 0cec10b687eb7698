"""`alerts --post` delivers every alert in order, whatever fails, and names the epochs that it leaves out."""

import random
import subprocess
import time

import pytest
import urllib3
from cluster import PROGRAM, eventually
from receiver import HANG, HANG_UP, Receiver
from test_python_reads import announce


@pytest.fixture
def receiver():
    yield (receiver := Receiver())
    receiver.stop()


@pytest.fixture
def post(receiver, tmp_path):
    """Starts the command, with its standard error added to the file `said`."""
    started = []

    def start(cluster, *flags):
        command = [PROGRAM, "alerts", "--post", receiver.url, "--progress", "posted.json", *flags]
        with (tmp_path / "said").open("a") as said:
            started.append(subprocess.Popen([*command, "--to", ",".join(cluster.addresses)], cwd=tmp_path, stderr=said))
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.wait()


def test_every_alert_arrives_in_order_though_receiver_sender_and_nodes_fail(start_cluster, receiver, post, tmp_path):
    cluster, draw = start_cluster(), random.Random(5)
    client, fates = cluster.client(), [200] * 150 + [500, 429, 400, 302, HANG, HANG_UP]
    draw.shuffle(fates)
    receiver.fate = lambda _: fates[len(receiver.heard) % len(fates)]
    (tmp_path / "headers").write_text("Authorization: Bearer hush\n")
    flags = ["--from", "0", "--timeout", "300ms", "--headers", "headers"]
    sender = post(cluster, *flags)
    client.send([(it, True) for it in range(0, 1000, 4)], input="flags")
    for epoch in range(8):
        heard = len(receiver.heard)
        announce(client, epoch, [(draw.randrange(1000), draw.randrange(1000), 1) for _ in range(60)])
        eventually(lambda heard=heard: len(receiver.heard) > heard + 10)
        if epoch % 2 == 0:
            sender.kill()
            sender.wait()
            sender = post(cluster, *flags)
        elif epoch == 3:
            cluster.kill(0)
        else:
            receiver.stop()
            time.sleep(0.3)
            receiver.start()

    epochs = client.alerts(0)
    pages = [next(epochs) for _ in range(8)]
    right = [(page.epoch, str(it["ring"]), it["size"]) for page in pages for it in page.rings.to_pylist()]
    eventually(lambda: len(receiver.distinct()) >= len(right))
    assert [(it["epoch"], it["ring"], it["size"]) for it in receiver.distinct()] == right
    assert len(right) < len(receiver.taken) <= len(right) + 4 * 100 + 10, "only a page is repeated"
    by_key = {it["key"]: it for it in receiver.taken}
    for message, headers in receiver.heard:
        assert (by_key[headers["idempotency-key"]], headers["authorization"]) == (message, "Bearer hush")
    said = (tmp_path / "said").read_text()
    assert all(it in said for it in ("500", "302", "timed out", "refused")) and "hush" not in said


def test_evidence_comes_with_an_alert_unless_the_receiver_finds_it_too_large(start_cluster, receiver, post):
    cluster = start_cluster(more_flags=["--ids", "text"])
    client, odd = cluster.client(), "é\n" * 80
    receiver.fate = lambda it: 413 if len((it["evidence"] or {}).get("members", [])) > 2 else 200
    client.send([(odd, True), ("x", True)], input="flags")
    announce(client, 0, [(odd, "..", 1), ("x", "y", 1), ("x", "z", 1)])
    assert post(cluster, "--from", "0", "--count", "1", "--with-evidence").wait(60) == 0
    small, large = sorted(receiver.taken, key=lambda it: it["size"])
    assert (sorted(small["evidence"]["members"]), len(small["evidence"]["links"])) == (["..", odd], 1)
    assert (large["evidence"], large["no_evidence"], large["flagged_members"]) == (None, "too-large", ["x"])


def test_a_backfill_is_left_out_and_the_receiver_is_told_which_epochs(start_cluster, receiver, post, tmp_path):
    cluster = start_cluster()
    client = cluster.client()
    client.send([(0, True)], input="flags")
    announce(client, 0, [(0, 1, 1)])
    post(cluster, "--skip-loading")
    eventually((tmp_path / "posted.json").exists)
    announce(client, 1, [(0, 2, 1)])
    (tmp_path / "old.csv").write_text("from,to\n" + "".join(f"{it % 9},{it}\n" for it in range(10, 140_000)))
    load = [PROGRAM, "load", tmp_path / "old.csv", "--epoch-rows", "64000", "--to", cluster.addresses[0]]
    subprocess.run(load, check=True)
    assert client.status()["open_epoch"] == 5
    announce(client, 5, [(0, 3, 1)])
    eventually(lambda: len(receiver.taken) >= 3)
    gap = {"first": 2, "last": 4, "expired": False}
    assert [(it["epoch"], it.get("gap")) for it in receiver.taken] == [(1, None), (5, gap), (5, None)]


def test_alerts_that_expire_during_an_outage_are_named_as_a_gap(start_cluster, receiver, post):
    cluster = start_cluster(keep="1s", nodes=1)
    client = cluster.client()
    client.send([(0, True)], input="flags")
    announce(client, 0)
    assert post(cluster, "--from", "0", "--count", "1").wait(60) == 0
    announce(client, 1, [(0, 1, 1)])
    for epoch in range(2, 400):
        announce(client, epoch)
        time.sleep(2 * (epoch == 50))
    announce(client, 400, [(0, 2, 1)])
    post(cluster, "--with-evidence")
    eventually(lambda: len(receiver.taken) >= 3)
    _, gap, last = receiver.taken
    assert (gap["gap"]["first"], gap["gap"]["last"] + 1, gap["gap"]["expired"]) == (1, gap["epoch"], True)
    assert gap["epoch"] <= 101 and last["evidence"]["members"] == ["0", "1", "2"]


def test_it_stops_at_another_history_a_second_sender_or_a_foreign_file(start_cluster, receiver, post, tmp_path):
    def refusal(cluster, *flags):
        assert post(cluster, *flags).wait(100) == 1
        return (tmp_path / "said").read_text().splitlines()[-1]

    cluster = start_cluster()
    cluster.client().send([(0, True)], input="flags")
    announce(cluster.client(), 0)
    cluster.copy_disks()
    announce(cluster.client(), 1, [(0, 1, 1)])
    sender = post(cluster, "--from", "0")
    eventually(lambda: len(receiver.taken) == 2 and '"epoch":2' in (tmp_path / "posted.json").read_text())
    assert "another `alerts --post`" in refusal(cluster)
    sender.kill()
    cluster.restore_disks()
    announce(cluster.client(), 1, [(0, 2, 1)])
    assert "delete posted.json" in refusal(cluster)
    assert "share its history" in refusal(start_cluster(nodes=1))
    (tmp_path / "posted.json").write_text("my notes")
    assert "name another file" in refusal(cluster) and (tmp_path / "posted.json").read_text() == "my notes"
    assert "line 1 of posted.json" in refusal(cluster, "--headers", "posted.json")
    assert len(receiver.heard) == 2


def test_evidence_that_the_receiver_keeps_hanging_up_on_holds_up_no_alert(start_cluster, receiver, post):
    cluster = start_cluster(nodes=1)
    receiver.fate = lambda it: HANG_UP if it["evidence"] else 200
    cluster.client().send([(0, True)], input="flags")
    announce(cluster.client(), 0, [(0, it, 1) for it in range(1, 3000)])
    assert post(cluster, "--from", "0", "--count", "1", "--with-evidence").wait(60) == 0
    assert [(it["size"], it["no_evidence"]) for it in receiver.taken] == [(3000, "not-taken")]


@pytest.mark.parametrize(("failure", "size"), [(502, 3000), (HANG_UP, 2), (HANG_UP, 3000)])
def test_a_receiver_that_fails_on_everything_for_a_while_gets_the_evidence(
    start_cluster, receiver, post, failure, size
):
    cluster = start_cluster(nodes=1)
    receiver.fate = lambda _: failure if len(receiver.heard) <= 6 else 200
    cluster.client().send([(0, True)], input="flags")
    announce(cluster.client(), 0, [(0, it, 1) for it in range(1, size)])
    assert post(cluster, "--from", "0", "--count", "1", "--with-evidence").wait(60) == 0
    assert [len(it["evidence"]["members"]) for it in receiver.taken] == [size]


def test_posted_evidence_says_that_a_key_holds_a_link(start_cluster, receiver, post):
    cluster = start_cluster(nodes=1)
    cluster.client().send_keyed([{"card": 1, "from": 7, "to": 9}], source="cards", key="card")
    cluster.client().send([(7, True)], input="flags")
    announce(cluster.client(), 0)
    assert post(cluster, "--from", "0", "--count", "1", "--with-evidence").wait(60) == 0
    assert [(it["sum"], it["keys"]) for it in receiver.taken[0]["evidence"]["links"]] == [(0, 1)]
    assert cluster.client().links(7)["keys"].to_pylist() == [1]


def test_a_load_that_never_ends_is_named_as_a_gap_while_it_lasts(sites, receiver, post):
    site = sites(nodes=1, epoch_every="500ms")
    site.set_bookmark("loading-for-good@links", 1, "x")
    first = site.status()["open_epoch"]
    post(site, "--skip-loading", "--from", str(first))
    [told] = eventually(lambda: receiver.taken, seconds=120)
    assert told["gap"] == {"first": first, "last": told["epoch"] - 1, "expired": False}


def test_a_sender_of_one_input_cannot_have_the_others_alerts_left_out(start_cluster, receiver, post):
    cluster = start_cluster(nodes=1, secure=True)
    client, narrow = cluster.client(), cluster.client("admin").tokens.add("till", send="sightings")
    pool = urllib3.PoolManager(ca_certs=str(cluster.folder / "ca.pem"))

    def mark(token, name, version, value):
        url = f"https://{cluster.addresses[0]}/v1/bookmarks?name=loading-{name}&version={version}&value={value}"
        assert pool.request("POST", url, headers={"authorization": f"Bearer {token}"}).status == 200

    def flag(epoch):
        client.send([(epoch, True)], input="flags")
        announce(client, epoch)
        assert client.wait_for(epoch).loading

    mark(narrow, "for-good@sightings", 1, "x")
    flag(0)
    mark(cluster.token("write"), "true@sightings", 1, "x")
    flag(1)
    # Nor can it prolong another's load.
    mark(narrow, "true@sightings", 2, "y")
    flag(2)
    flag(3)
    access = ["--ca", cluster.folder / "ca.pem", "--token-file", cluster.folder / "read.token"]
    assert post(cluster, "--skip-loading", "--from", "0", "--count", "4", *access).wait(60) == 0
    gap = {"first": 1, "last": 2, "expired": False}
    assert [(it["epoch"], it.get("gap")) for it in receiver.taken] == [(0, None), (3, gap), (3, None)]


def test_it_stops_at_a_restore_that_takes_back_an_epoch_of_which_it_has_posted_some(sites, folder, receiver, post):
    old = sites(nodes=1)
    [saved] = old.pass_epochs(1)
    old.back_up(folder.as_uri())
    receiver.fate = lambda _: 503 if receiver.taken else 200
    old.client().send([(10**6, True), (10**6 + 1, True)], input="flags")
    announce(old.client(), 1)
    sender = post(old, "--from", "0")
    eventually(lambda: len(receiver.heard) > 1)
    sender.kill()
    sender.wait()
    receiver.fate = lambda _: 200
    new = sites(nodes=1, empty=True).restore(folder.as_uri(), saved)
    announce(new.client(), 1)
    assert post(new, "--count", "1").wait(60) == 1


def test_a_subscription_that_is_meant_for_another_cluster_is_refused_at_once(start_cluster):
    url = f"http://{start_cluster(nodes=1).addresses[0]}/v1/announcements?from=99&after={'0' * 16}"
    headers = {"Accept": "text/event-stream", "Tidewater-Cluster": "0" * 32}
    assert urllib3.request("GET", url, headers=headers, timeout=30, retries=False).status == 409
