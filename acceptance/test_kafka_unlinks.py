"""Links and unlinks keep the order of their timestamps, though each has a topic of its own."""

import contextlib
import json
import os
import random
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import kafka
import pytest
from backup_sites import Site, result_of
from broker import Topic
from cluster import eventually
from connector import Tally, feed_in_rounds, leave_a_round_unsent, refusal, wait_for_round
from registry import Registry, record

Sites = Callable[..., Site]


@pytest.fixture
def apart(topic: Topic) -> Iterator[Topic]:
    """A topic of unlinks, which the connector of `topic` does not read."""
    with contextlib.closing(Topic(topic.broker, f"{topic.name}-un")) as unlinks:
        yield unlinks


@pytest.fixture
def unlinks(topic: Topic, apart: Topic) -> Topic:
    topic.assurances += ["--also", f"unlinks={apart.name}"]
    return apart


def write_in_turn(*steps: tuple[Topic, bytes]) -> None:
    for topic, value in steps:
        topic.write([value], partition=0)
        time.sleep(0.002)


def sums(site: Site) -> dict[int, int]:
    return {int(it["to"]): it["sum"] for it in site.client().get("/v1/accounts/0/links")["links"]}


def share_a_batch(topic: Topic, link: int, unlink: int) -> bool:
    """Whether these offsets of partition 0 do, so that the link is not sent."""
    spans = [(it["spans"][0], it["others"][0]["spans"][0]) for it in topic.read(".progress") if "others" in it]
    return any(a["start"] <= link < a["end"] and b["start"] <= unlink < b["end"] for a, b in spans)


def test_links_and_unlinks_keep_their_order_in_a_backlog_and_a_restore(
    sites: Sites, folder: Path, topic: Topic, unlinks: Topic
) -> None:
    tally = Tally(old := sites())
    tally.count()
    old.back_up(folder.as_uri())
    topic.connect(old)
    feed_in_rounds(topic, tally, [1, 2])
    topic.disconnect()
    write_in_turn((topic, b"0,3,1"), (unlinks, b"1,0"), (unlinks, b"02,0"), (unlinks, b"0,3"), (topic, b"0,2,1"))
    topic.connect(old)
    tally.reaches(6)
    assert sums(old) == {2: 1}
    eventually(lambda: unlinks.committed(f"tidewater-{topic.name}") == [3, 0, 0])

    topic.disconnect()
    result_of((new := sites(empty=True)).begin_restore(folder.as_uri()))
    topic.connect(new.trust_order())
    Tally(new).reaches(6)
    assert sums(new) == {2: 1}


def test_every_epoch_is_a_state_that_the_topics_were_in_through_crashes(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    """So no unlink passes a link of another pair, which could take an account under its hub limit."""
    site, dice = sites(nodes=1), random.Random(1)
    tally, shown = Tally(site), list[dict[int, int]]()
    running, table = [topic.connect(site), topic.connect(site)], dict[int, int]()
    written, states = (0, 0), {(0, 0): dict[int, int]()}

    def close() -> None:
        tally.count()
        shown.append(sums(site))

    for step in range(600):
        account, is_unlink = dice.randrange(1, 30), dice.random() < 0.4
        (unlinks if is_unlink else topic).write([b"0,%d" % account + (b"" if is_unlink else b",1")])
        time.sleep(0.002)
        table[account] = 0 if is_unlink else table.get(account, 0) + 1
        written = (written[0] + (not is_unlink), written[1] + is_unlink)
        states[written] = {to: total for to, total in table.items() if total}
        if step % 100 == 50:
            running.pop(0).kill()
            running.append(topic.connect(site))
        if step % 5 == 4:
            close()

    def read() -> list[tuple[int, tuple[int, int]]]:
        known = [it for it in topic.read(".announcements") if it["offsets"] and "other_offsets" in it]
        return [(it["epoch"], (sum(it["offsets"]), sum(it["other_offsets"][unlinks.name]))) for it in known]

    eventually(lambda: close() or written in dict(read()).values())
    assert all(it in states.values() for it in shown)
    assert all(shown[epoch] == states[offsets] for epoch, offsets in read())
    assert len(set(dict(read()).values())) > 5


def test_links_that_are_soon_unlinked_do_not_take_an_epoch_each(sites: Sites, topic: Topic, unlinks: Topic) -> None:
    for account in range(1, 21):
        write_in_turn((topic, b"0,%d,1" % account), (unlinks, b"0,%d" % account))
    write_in_turn((topic, b"0,21,1"))
    topic.connect(site := sites(nodes=1))
    Tally(site).reaches(21)
    assert (sums(site), topic.read(".rejected")) == ({21: 1}, [])
    assert topic.read(".progress")[-1]["sequence"] <= 2


def test_only_an_unlink_whose_pair_was_linked_in_its_epoch_waits_for_a_close(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site)
    feed_in_rounds(topic, tally, [1, 2])
    for account in 3, 4:
        write_in_turn((unlinks, b"0,%d" % (account - 2)), (topic, b"0,%d,1" % account))
        wait_for_round(topic, start=account, end=account)
    write_in_turn((unlinks, b"0,3"), (topic, b"0,5,1"))
    eventually(lambda: topic.read(".progress")[-1]["others"][0]["spans"][0]["end"] == 3)
    assert (tally.count(), sums(site)) == (6, {3: 1, 4: 1})
    tally.reaches(8)
    assert sums(site) == {4: 1, 5: 1}


def test_an_unlink_that_reaches_kafka_after_a_later_link_was_applied_is_refused(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally, now = Tally(site := sites(nodes=1)), int(time.time() * 1000)
    topic.connect(site)
    topic.write([b"0,1,1"], partition=0, timestamp_ms=now + 10)
    tally.reaches(1)
    unlinks.write([b"0,2"], partition=0, timestamp_ms=now)
    tally.reaches(2)
    topic.disconnect()
    unlinks.write([b"1,0", b"0,3"], partition=0, timestamp_ms=now)
    assert f"--set-aside-before {unlinks.name}/0:2" in refusal(topic, site, "--set-aside-before", "0:2")
    topic.connect(site, "--set-aside-before", f"{unlinks.name}/0:2")
    tally.reaches(3)
    assert [(it["topic"], it["offset"]) for it in topic.read(".rejected")] == [(unlinks.name, 1)]
    assert sums(site) == {1: 1}
    topic.disconnect()
    unlinks.write([b"0,1"], partition=0, timestamp_ms=now)
    topic.connect(site, "--apply-late-unlinks")
    tally.reaches(4)
    assert sums(site) == {}


def test_a_backlog_of_large_unlinks_takes_one_round(sites: Sites, topic: Topic, unlinks: Topic) -> None:
    rows = [{"from": 0, "to": to, "note": os.urandom(2000).hex()} for to in range(1, 2001)]
    unlinks.write([json.dumps(it).encode() for it in rows], partition=0)
    topic.connect(site := sites(nodes=1))
    Tally(site).reaches(2000)
    eventually(lambda: topic.read(".progress")[-1]["others"][0]["spans"][0]["start"] == 2000)
    assert topic.read(".progress")[-1]["sequence"] == 1


def test_unlinks_that_stopped_their_connector_keep_their_place_among_the_links(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    write_in_turn((unlinks, b"0,9"), (topic, b"0,1,1"), (unlinks, b"\0\0\0\0\1\0\2"), (topic, b"0,1,1"))
    registry, site = Registry({}), sites(nodes=1)
    assert "the registry does not have" in refusal(topic, site, "--schema-registry", registry.url)
    registry.schemas = {"/schemas/ids/1": {"schema": json.dumps(record("Row", **{"from": "long", "to": "long"}))}}
    topic.connect(site, "--schema-registry", registry.url)
    Tally(site).reaches(3)
    assert sums(site) == {1: 1}


def test_pairs_that_are_linked_again_share_epochs(sites: Sites, topic: Topic, unlinks: Topic) -> None:
    tally = Tally(site := sites())
    topic.connect(site)
    feed_in_rounds(topic, tally, [1])
    for account in range(1, 21):
        write_in_turn((unlinks, b"0,%d" % account), (topic, b"0,%d,1" % account))
    for _ in range(10):
        time.sleep(1)
        if tally.count() == 41:
            break
    assert sums(site) == dict.fromkeys(range(1, 21), 1)


def test_an_unlink_from_the_future_waits_for_no_link_that_is_written_later(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally = Tally(site := sites())
    topic.connect(site, "--split-transactions")
    feed_in_rounds(topic, tally, [1])
    writer = kafka.KafkaProducer(bootstrap_servers=topic.broker.address, transactional_id=topic.name)
    other = kafka.KafkaProducer(bootstrap_servers=topic.broker.address, transactional_id=unlinks.name)
    with contextlib.closing(writer), contextlib.closing(other):
        for it in (writer, other):
            it.init_transactions()
            it.begin_transaction()
        writer.send(topic.name, b"0,1,1", partition=0).get()
        unlinks.write([b"0,1"], partition=0, timestamp_ms=int(time.time() + 3600) * 1000)
        time.sleep(4)
        assert tally.count() == 1
        other.send(topic.name, b"0,2,1", partition=0).get()
        writer.commit_transaction()
        eventually(lambda: tally.count() > 1 and sums(site) == {})
        other.commit_transaction()
    eventually(lambda: tally.count() and sums(site) == {2: 1})
    assert tally.count() == 4 - share_a_batch(topic, link=1, unlink=0)


def test_records_whose_order_contradicts_their_timestamps_do_not_wait_for_each_other_for_good(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    now = int(time.time() * 1000)
    for where, value, millis in [(topic, b"0,1,1", 20), (topic, b"0,1,1", 0), (unlinks, b"0,1", 10)]:
        where.write([value], partition=0, timestamp_ms=now + millis)
    topic.connect(site := sites())
    Tally(site).reaches(2)
    wait_for_round(topic, start=2, end=2)
    rejected = [] if share_a_batch(topic, link=1, unlink=0) else [1]
    assert (sums(site), [it["offset"] for it in topic.read(".rejected")]) == ({1: 1}, rejected)


def test_a_link_that_reaches_kafka_after_its_unlink_was_applied_is_left_out(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally, now = Tally(site := sites("--ids", "text", nodes=1)), int(time.time() * 1000)
    topic.connect(site)
    unlinks.write([b"0,1"], timestamp_ms=now + 10)
    tally.reaches(1)
    topic.disconnect()
    topic.write([b"1,0,1", b"0,01,1"], partition=0, timestamp_ms=now)
    topic.delete(".rejected")
    leave_a_round_unsent(topic, site, [])
    topic.connect(site)
    tally.reaches(2)
    assert [it["to"] for it in site.client().get("/v1/accounts/0/links")["links"]] == ["01"]


def test_an_unlink_that_debezium_repeats_neither_clears_nor_overtakes_a_link(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally, now = Tally(site := sites(nodes=1)), int(time.time() * 1000)
    topic.connect(site, "--debezium-set-up", "--no-keys")
    event = {"op": "c", "after": {"from": 0, "to": 1}, "source": {"connector": "postgresql", "lsn": 5}}
    unlinks.write([json.dumps(event).encode()], key=b'{"id":1}', partition=0, timestamp_ms=now)
    topic.write([b"0,1,1"], partition=0, timestamp_ms=now + 10)
    unlinks.write([json.dumps(event).encode()], key=b'{"id":1}', partition=0, timestamp_ms=now + 30)
    eventually(lambda: tally.count() == 2 and topic.read(".rejected"))
    topic.write([b"0,1,1"], partition=0, timestamp_ms=now + 20)
    tally.reaches(3)
    assert sums(site) == {1: 2}


def test_a_backlog_that_spans_an_election_is_applied_in_order(sites: Sites, topic: Topic, unlinks: Topic) -> None:
    write_in_turn((topic, b"0,1,1"))
    topic.broker.kill()
    topic.broker.start()
    topic.open()
    unlinks.open()
    write_in_turn((topic, b"0,2,1"), (unlinks, b"0,1"), (topic, b"0,1,1"), (topic, b"0,3,1"))
    topic.connect(site := sites(nodes=1))
    tally = Tally(site)
    eventually(lambda: tally.count() and 3 in sums(site))
    assert (tally.count(), sums(site)) == (5 - share_a_batch(topic, link=0, unlink=0), {1: 1, 2: 1, 3: 1})


def test_sightings_join_in_with_fields_of_their_own(sites: Sites, topic: Topic, unlinks: Topic) -> None:
    with contextlib.closing(Topic(topic.broker, f"{topic.name}-seen")) as seen:
        sighting = b'{"payer": 0, "device": %d, "until": "infinity"}'
        write_in_turn((seen, sighting % 1), (topic, b'{"payer": 0, "to": 3, "delta": -1}'))
        write_in_turn((unlinks, b'{"payer": 0, "to": 1}'), (seen, sighting % 2))
        site, also = sites(nodes=1), ["--also", f"sightings={seen.name}", "--columns"]
        assert "the column `unlinks.until`" in refusal(topic, site, *also, "unlinks.until=x")
        topic.connect(site, *also, "from=payer,sightings.to=device")
        Tally(site).reaches(3)
        assert [site.client().ring(it).size for it in (1, 2, 3)] == [1, 2, 1]
        topic.disconnect()
        assert f"--also sightings={seen.name}" in refusal(topic, site)


def test_a_second_connector_for_unlinks_is_refused_unless_the_order_does_not_matter(
    sites: Sites, topic: Topic, apart: Topic
) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site)
    feed_in_rounds(topic, tally, [1])
    apart.write([b"0,1"])
    assert "--also" in refusal(apart, site, "--input", "unlinks")
    topic.disconnect()
    topic.connect(site)
    feed_in_rounds(topic, tally, [2])
    apart.connect(site, "--input", "unlinks", "--independent-of", topic.name)
    tally.reaches(3)


@pytest.mark.parametrize("is_sent", [True, False])
def test_the_connector_of_links_takes_over_where_that_of_unlinks_has_got_to(
    sites: Sites, folder: Path, topic: Topic, apart: Topic, is_sent: bool
) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site)
    feed_in_rounds(topic, tally, [1, 2, 3])
    site.back_up(folder.as_uri())
    topic.disconnect()
    # These unlinks pass a link, as an earlier release's could.
    write_in_turn((apart, b"0,1"), (topic, b"0,2,1"), (apart, b"0,2"))
    apart.assurances += ["--input", "unlinks", "--independent-of", topic.name]
    if is_sent:
        apart.connect(site)
        tally.reaches(5)
        apart.disconnect()
        site.client().send([(0, 1, 1)])
    else:
        leave_a_round_unsent(apart, site, [])
    write_in_turn((topic, b"0,4,1"))

    assert "--also" in refusal(topic, site)
    topic.assurances += ["--also", f"unlinks={apart.name}"]
    topic.connect(site, "--set-aside-unreadable")
    eventually(lambda: tally.count() and 4 in sums(site))
    assert sums(site) == {3: 1, 4: 1} | ({1: 1} if is_sent else {})
    apart.write([b"0,3"])
    assert apart.connect(site, stderr=subprocess.DEVNULL).wait(60) == 1
    eventually(lambda: tally.count() and 3 not in sums(site))

    topic.disconnect()
    result_of((new := sites(nodes=1, empty=True)).begin_restore(folder.as_uri()))
    assert "restore a later backup" in refusal(topic, new)


def test_one_topic_of_pair_changes_keeps_the_order_of_its_unlinks(sites: Sites, topic: Topic) -> None:
    def write(op: str, to: int, partition: int, later: int) -> None:
        value = json.dumps({"op": op, "from": 0, "to": to, "until": None}).encode()
        topic.write([value], partition=partition, timestamp_ms=start + later)

    tally, start = Tally(site := sites(nodes=1)), int(time.time() * 1000) - 60_000
    # A partition keeps its own order, even within a millisecond.
    for op, to, partition, later in ("add", 1, 0, 1), ("unlink", 1, 0, 1), ("add", 2, 0, 2), ("unlink", 2, 1, 3):
        write(op, to, partition, later)
    write("add", 3, 1, 4)
    topic.connect(site, "--input", "pair_changes")
    eventually(lambda: tally.count() and sums(site) == {3: 1})
    write("add", 2, 2, 2)
    write("add", 4, 2, 5)
    eventually(lambda: tally.count() and sums(site) == {3: 1, 4: 1})
    topic.disconnect()
    write("unlink", 4, 0, 4)
    assert "--apply-late-unlinks" in refusal(topic, site, "--input", "pair_changes")
