"""Links and unlinks keep the order of their timestamps, though each has a connector of its own."""

import contextlib
import json
import os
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
def unlinks(topic: Topic) -> Iterator[Topic]:
    with contextlib.closing(Topic(topic.broker, f"{topic.name}-un")) as unlinks:
        yield unlinks


def write_in_turn(*steps: tuple[Topic, bytes]) -> None:
    for topic, value in steps:
        topic.write([value], partition=0)
        time.sleep(0.002)


def sums(site: Site) -> dict[int, int]:
    return {int(it["to"]): it["sum"] for it in site.client().get("/v1/accounts/0/links")["links"]}


def test_links_and_unlinks_keep_their_order_in_a_backlog_and_a_restore(
    sites: Sites, folder: Path, topic: Topic, unlinks: Topic
) -> None:
    tally = Tally(old := sites())
    tally.count()
    old.back_up(folder.as_uri())
    write_in_turn((topic, b"0,1,1"), (topic, b"0,2,1"), (unlinks, b"1,0"), (unlinks, b"02,0"), (topic, b"0,2,1"))
    unlinks.create(".progress")
    unlinks.connect(old, "--input", "unlinks", "--beside", topic.name)
    eventually(lambda: unlinks.read(".progress"))
    topic.connect(old)
    tally.reaches(5)
    assert sums(old) == {2: 1}

    topic.disconnect()
    unlinks.disconnect()
    result_of((new := sites(empty=True)).begin_restore(folder.as_uri()))
    topic.connect(new)
    unlinks.connect(new, "--input", "unlinks")
    Tally(new).reaches(5)
    assert sums(new) == {2: 1}


def test_an_unlink_waits_for_earlier_links_and_holds_up_later_links_of_every_pair(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally = Tally(site := sites())
    topic.connect(site)
    feed_in_rounds(topic, tally, [1])
    topic.disconnect()
    write_in_turn((topic, b"0,2,1"), (unlinks, b"0,2"))
    unlinks.connect(site, "--input", "unlinks")
    time.sleep(2.5)
    assert tally.count() == 1
    topic.connect(site)
    tally.reaches(3)
    wait_for_round(unlinks, start=1, end=1)

    unlinks.disconnect()
    write_in_turn((unlinks, b"0,1"), (topic, b"0,3,1"), (topic, b"0,1,1"))
    eventually(lambda: topic.read(".progress")[-1].get("seen", {}).get(unlinks.name) == [2, 0, 0])
    assert (topic.read(".progress")[-1]["spans"][0]["end"], tally.count()) == (2, 3)
    unlinks.connect(site, "--input", "unlinks")
    tally.reaches(6)
    assert sums(site) == {1: 1, 3: 1}


def test_links_that_are_soon_unlinked_do_not_take_an_epoch_each(sites: Sites, topic: Topic, unlinks: Topic) -> None:
    for account in range(1, 21):
        write_in_turn((topic, b"0,%d,1" % account), (unlinks, b"0,%d" % account))
    write_in_turn((topic, b"0,21,1"))
    topic.create(".progress")
    unlinks.create(".progress")
    topic.connect(site := sites(nodes=1), "--beside", unlinks.name)
    unlinks.connect(site, "--input", "unlinks", "--beside", topic.name)
    wait_for_round(unlinks, start=0, end=20)
    assert (tally := Tally(site)).count() == 1
    wait_for_round(topic, start=21, end=21)
    assert (tally.count(), sums(site)) == (22, {21: 1})


def test_an_unlink_that_reaches_kafka_after_a_later_link_was_applied_is_refused(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally, now = Tally(site := sites(nodes=1)), int(time.time() * 1000)
    unlinks.connect(site, "--input", "unlinks", "--beside", topic.name)
    topic.connect(site, "--beside", unlinks.name)
    topic.write([b"0,1,1"], partition=0, timestamp_ms=now + 10)
    tally.reaches(1)
    unlinks.write([b"0,2"], partition=0, timestamp_ms=now)
    tally.reaches(2)
    unlinks.disconnect()
    unlinks.write([b"1,0", b"0,3"], partition=0, timestamp_ms=now)
    assert "--set-aside-before 0:2" in refusal(unlinks, site, "--input", "unlinks")
    unlinks.connect(site, "--input", "unlinks", "--set-aside-before", "0:2")
    tally.reaches(3)
    assert (sums(site), [it["offset"] for it in unlinks.read(".rejected")]) == ({1: 1}, [1])
    unlinks.disconnect()
    unlinks.write([b"0,1"], partition=0, timestamp_ms=now)
    unlinks.connect(site, "--input", "unlinks", "--apply-late-unlinks")
    tally.reaches(4)
    assert sums(site) == {}


def test_a_backlog_of_large_unlinks_takes_one_round(sites: Sites, unlinks: Topic) -> None:
    rows = [{"from": 0, "to": to, "note": os.urandom(2000).hex()} for to in range(1, 2001)]
    unlinks.write([json.dumps(it).encode() for it in rows], partition=0)
    unlinks.create(".progress")
    unlinks.connect(sites(nodes=1), "--input", "unlinks")
    wait_for_round(unlinks, start=2000, end=2000)
    assert unlinks.read(".progress")[-1]["sequence"] == 1


def test_unlinks_that_stopped_their_connector_keep_their_place_among_the_links(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    for where, value in (unlinks, b"0,9"), (topic, b"0,1,1"), (unlinks, b"\0\0\0\0\1\0\2"), (topic, b"0,1,1"):
        write_in_turn((where, value))
    topic.create(".progress")
    registry = Registry({})
    flags = ["--input", "unlinks", "--beside", topic.name, "--schema-registry", registry.url]
    topic.connect(site := sites(nodes=1), "--beside", unlinks.name, *flags[-2:])
    assert "the registry does not have" in refusal(unlinks, site, *flags)
    eventually(lambda: "seen" in topic.read(".progress")[-1])
    registry.schemas = {"/schemas/ids/1": {"schema": json.dumps(record("Row", **{"from": "long", "to": "long"}))}}
    unlinks.connect(site, *flags)
    Tally(site).reaches(3)
    assert sums(site) == {1: 1}


def test_pairs_that_are_linked_again_share_epochs(sites: Sites, topic: Topic, unlinks: Topic) -> None:
    tally = Tally(site := sites())
    topic.connect(site)
    unlinks.connect(site, "--input", "unlinks")
    unlinks.write([b"8,9"])
    tally.reaches(1)
    feed_in_rounds(topic, tally, [1])
    for account in range(1, 21):
        write_in_turn((unlinks, b"0,%d" % account), (topic, b"0,%d,1" % account))
    for _ in range(10):
        time.sleep(1)
        if tally.count() == 42:
            break
    assert sums(site) == dict.fromkeys(range(1, 21), 1)


def test_an_unlink_from_the_future_waits_for_no_link_that_is_written_later(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally = Tally(site := sites())
    topic.connect(site, "--split-transactions")
    unlinks.connect(site, "--input", "unlinks")
    unlinks.write([b"8,9"])
    tally.reaches(1)
    feed_in_rounds(topic, tally, [1])
    writer = kafka.KafkaProducer(bootstrap_servers=topic.broker.address, transactional_id=topic.name)
    other = kafka.KafkaProducer(bootstrap_servers=topic.broker.address, transactional_id=unlinks.name)
    with contextlib.closing(writer), contextlib.closing(other):
        for it in (writer, other):
            it.init_transactions()
            it.begin_transaction()
        writer.send(topic.name, b"0,1,1", partition=0).get()
        unlinks.write([b"0,1"], timestamp_ms=int(time.time() + 3600) * 1000)
        time.sleep(4)
        assert tally.count() == 2
        other.send(topic.name, b"0,2,1", partition=0).get()
        writer.commit_transaction()
        tally.reaches(4)
        other.commit_transaction()
    tally.reaches(5)
    assert sums(site) == {2: 1}


def test_a_new_connector_whose_records_a_peer_has_passed_asks_first(sites: Sites, topic: Topic, unlinks: Topic) -> None:
    write_in_turn((unlinks, b"0,1"))
    tally = Tally(site := sites())
    topic.connect(site)
    feed_in_rounds(topic, tally, [1])
    assert "has applied later records" in refusal(unlinks, site, "--input", "unlinks")
    feed_in_rounds(topic, tally, [2])
    unlinks.connect(site, "--input", "unlinks", "--independent-of", topic.name)
    tally.reaches(3)


def test_a_connector_with_progress_and_no_bookmark_asks_if_a_peer_has_passed_it(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally = Tally(site := sites())
    unlinks.connect(site, "--input", "unlinks")
    unlinks.write([b"8,9"])
    tally.reaches(1)
    unlinks.disconnect()
    for it in site.client().get("/v1/bookmarks?prefix=kafka-peer-")["bookmarks"]:
        site.ask(f"/v1/bookmarks?name={it['name']}&version={it['version'] + 1}&value=", {})
    write_in_turn((unlinks, b"0,1"))
    topic.connect(site)
    feed_in_rounds(topic, tally, [1])
    for account in (2, 3):
        assert "has applied later records" in refusal(unlinks, site, "--input", "unlinks")
        feed_in_rounds(topic, tally, [account])


def test_records_whose_order_contradicts_their_timestamps_do_not_wait_for_each_other_for_good(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    now = int(time.time() * 1000)
    for where, value, millis in [(topic, b"0,1,1", 20), (topic, b"0,1,1", 0), (unlinks, b"0,1", 10)]:
        where.write([value], partition=0, timestamp_ms=now + millis)
    topic.connect(site := sites(), "--beside", unlinks.name)
    unlinks.connect(site, "--input", "unlinks", "--beside", topic.name)
    Tally(site).reaches(2)
    wait_for_round(topic, start=2, end=2)
    assert (sums(site), [it["offset"] for it in topic.read(".rejected")]) == ({1: 1}, [1])


def test_a_link_that_reaches_kafka_after_its_unlink_was_applied_is_left_out(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally, now = Tally(site := sites("--ids", "text", nodes=1)), int(time.time() * 1000)
    unlinks.connect(site, "--input", "unlinks", "--beside", topic.name)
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


def test_an_unlink_waits_for_a_stopped_connector_to_see_it_if_its_link_is_behind_a_later_one(
    sites: Sites, topic: Topic, unlinks: Topic
) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site)
    feed_in_rounds(topic, tally, [3])
    topic.disconnect()
    now = int(time.time() * 1000)
    for where, value, millis in [(topic, b"0,2,1", 15), (topic, b"0,1,1", 0), (unlinks, b"0,1", 10)]:
        where.write([value], partition=0, timestamp_ms=now + millis)
    unlinks.create(".progress")
    unlinks.connect(site, "--input", "unlinks")
    eventually(lambda: any("seen" in it or it["sequence"] for it in unlinks.read(".progress")))
    assert tally.count() == 1
    topic.connect(site)
    tally.reaches(3)
    assert sums(site) == {2: 1, 3: 1}


def test_a_backlog_that_spans_an_election_is_applied_in_order(sites: Sites, topic: Topic, unlinks: Topic) -> None:
    write_in_turn((topic, b"0,1,1"))
    topic.broker.kill()
    topic.broker.start()
    topic.open()
    unlinks.open()
    write_in_turn((topic, b"0,2,1"), (unlinks, b"0,1"), (topic, b"0,1,1"), (topic, b"0,3,1"))
    topic.connect(site := sites(nodes=1), "--beside", unlinks.name)
    unlinks.connect(site, "--input", "unlinks", "--beside", topic.name)
    Tally(site).reaches(5)
    assert sums(site) == {1: 1, 2: 1, 3: 1}
