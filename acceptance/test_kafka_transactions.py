"""Only what a transaction commits is applied, and the gaps that it leaves hide no loss."""

import contextlib
import os
import time
from collections.abc import Callable
from pathlib import Path

import kafka
import pytest
from backup_sites import Site, result_of
from broker import Topic
from cluster import eventually
from connector import (
    Tally,
    expire,
    feed_in_rounds,
    leave_a_round_unsent,
    refusal,
    star,
    stops_before_it_has,
    wait_for_round,
)


@pytest.fixture
def topic(topic: Topic) -> Topic:
    topic.assurances.append("--split-transactions")
    return topic


@contextlib.contextmanager
def transaction(topic, values, commits):
    """Keeps a transaction open that has written `values` to partition 0."""
    writer = kafka.KafkaProducer(bootstrap_servers=topic.broker.address, transactional_id=topic.name)
    with contextlib.closing(writer):
        writer.init_transactions()
        writer.begin_transaction()
        for value in values:
            writer.send(topic.name, value, partition=0)
        writer.flush()
        yield
        size = topic.segment().stat().st_size
        (writer.commit_transaction if commits else writer.abort_transaction)()
        eventually(lambda: topic.segment().stat().st_size > size)


def transact(topic, values, commits):
    with transaction(topic, values, commits):
        pass


@pytest.mark.parametrize("between", [0, 100])
def test_no_part_of_a_transaction_is_applied_unless_it_may_be_split(
    sites: Callable[..., Site], topic: Topic, between: int
) -> None:
    tally = Tally(site := sites(nodes=1))
    transact(topic, [b"4,200,1", *[b"9,9,1" + b" " * 100_000] * between, b"3,200,-1"], commits=True)
    topic.write([b"8,9,1"], partition=0)
    topic.assurances.remove("--split-transactions")
    assert stops_before_it_has(1, topic, tally) and tally.count() == 0
    assert f"transactions, as offset {between + 2} of partition 0" in refusal(topic, site)
    topic.connect(site, "--split-transactions")
    tally.reaches(between + 3)


@pytest.mark.parametrize("links", [10, 100_000])
def test_nothing_of_an_aborted_transaction_is_applied(start_cluster, topic, links):
    tally = Tally(cluster := start_cluster())
    transact(topic, star(1, links), commits=False)
    topic.connect(cluster)
    wait_for_round(topic, start=links + 1, end=links + 1)
    assert tally.count() == 0

    topic.disconnect()
    transact(topic, star(1, 3), commits=True)
    topic.connect(cluster)
    wait_for_round(topic, start=links + 5, end=links + 5)
    assert tally.count() == 3


def test_a_round_with_gaps_is_read_again_alike(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    for first in range(1, 13, 2):
        transact(topic, star(first, 2), commits=first % 4 == 3)
    leave_a_round_unsent(topic, cluster, [])
    topic.connect(cluster)
    tally.reaches(6)
    assert [it for it in range(1, 13) if cluster.client().ring(it).id == 0] == [3, 4, 7, 8, 11, 12]


def test_transactions_do_not_pass_for_compaction_after_a_restore(
    sites: Callable[..., Site], folder: Path, topic: Topic
) -> None:
    tally = Tally(old := sites())
    tally.count()
    old.back_up(folder.as_uri())
    topic.connect(old)
    for account in range(1, 7):
        transact(topic, star(account, 1), commits=True)
        tally.reaches(account)
    topic.disconnect()
    result_of((new := sites(empty=True)).begin_restore(folder.as_uri()))
    assert not stops_before_it_has(6, topic, Tally(new))


def test_no_record_overtakes_one_that_waits_behind_an_open_transaction(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    with transaction(topic, star(5, 2), commits=True):
        topic.write([b"0,1,-1"], partition=0)
        topic.write([b"1,2,1"], partition=1)
        assert tally.count(closes=100) == 1
    tally.reaches(5)
    ends = [[span["end"] for span in it["spans"]] for it in topic.read(".progress")]
    assert all(first >= 4 for first, second, _ in ends if second)


def test_a_partition_that_ends_in_a_gap_may_expire(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    transact(topic, star(1, 2), commits=True)
    transact(topic, star(3, 2), commits=False)
    topic.connect(cluster)
    wait_for_round(topic, start=6, end=6)
    tally.reaches(2)
    for before in (4, 6):
        topic.disconnect()
        expire(topic, before)
        topic.write([b"8,9,1"], partition=1)
        topic.connect(cluster)
        tally.reaches(tally.changes + 1)
    feed_in_rounds(topic, tally, [5])


def test_records_that_take_the_offsets_of_a_lost_gap_stop_the_connector(start_cluster, topic):
    cluster = start_cluster()
    topic.write(star(1, 1), partition=0)
    on_disk = topic.segment().stat().st_size
    transact(topic, star(2, 2), commits=False)
    topic.connect(cluster)
    wait_for_round(topic, start=4, end=4)
    topic.disconnect()

    topic.broker.kill()
    os.truncate(topic.segment(), on_disk)
    topic.broker.start()
    topic.open()
    topic.write(star(4, 5), partition=0)
    assert "has lost records" in refusal(topic, cluster)


def test_a_gap_in_a_compacted_topic_stops_the_connector(start_cluster, broker):
    with broker.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic("compacted", 1, 1)])
    with contextlib.closing(Topic(broker, "compacted")) as topic, broker.admin() as admin:
        transact(topic, star(1, 2), commits=False)
        topic.write(star(3, 1))
        admin.alter_configs([kafka.admin.ConfigResource("TOPIC", topic.name, {"cleanup.policy": "compact"})])
        assert "compacted topics" in refusal(topic, cluster := start_cluster())
        assert Tally(cluster).count() == 0


def test_a_topic_that_was_once_compacted_stops_the_connector(start_cluster, broker):
    settings = {"cleanup.policy": "compact", "segment.ms": "100", "min.cleanable.dirty.ratio": "0"}
    with broker.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic("once", 1, 1, topic_configs=settings)])
    with contextlib.closing(Topic(broker, "once")) as topic, broker.admin() as admin:
        for second, value in enumerate([b"1,2,1", b"5,6,-1", b"5,6,1", b"8,9,1"]):
            topic.write([value], key=value[:3], timestamp_ms=int(time.time() + second) * 1000)
        checkpoint = broker.folder / "data/cleaner-offset-checkpoint"
        eventually(lambda: "once 0 3" in checkpoint.read_text())
        admin.alter_configs([kafka.admin.ConfigResource("TOPIC", topic.name, {"cleanup.policy": "delete"})])
        assert "lost offset 1 to compaction" in refusal(topic, cluster := start_cluster())
        topic.connect(cluster, "--set-aside-before", "0:4")
        Tally(cluster).reaches(3)
