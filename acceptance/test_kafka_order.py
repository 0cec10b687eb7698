"""Partitions are read in step, so no epoch holds a record without those that were written before it."""

import time
from collections.abc import Callable

import kafka
import pytest
from backup_sites import Site
from broker import Topic
from cluster import eventually
from connector import Tally, feed_in_rounds, refusal, star, stops_before_it_has


def ends(topic):
    """How far each round has read, since an epoch may close after any of them."""
    return [[span["end"] for span in it["spans"]] for it in topic.read(".progress")]


@pytest.mark.parametrize("clock", ["CreateTime", "LogAppendTime"])
def test_a_record_waits_for_the_backlog_of_another_partition(start_cluster, topic, clock):
    topic.delete("")
    with topic.broker.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic(topic.name, 3, 1, topic_configs={"message.timestamp.type": clock})])
    topic.open()
    if clock == "LogAppendTime":
        topic.assurances.clear()
    topic.write([b"0,1,1", *[b"8,9,1"] * 400, b"0,1,-1"], key=bytes(200_000), partition=0)
    # With the broker's time, the producer's does not matter.
    topic.write([b"1,2,1"], partition=1, timestamp_ms=None if clock == "CreateTime" else 1000)

    topic.connect(cluster := start_cluster())
    Tally(cluster).reaches(403)
    assert any(0 < first < 402 for first, _, _ in ends(topic)), "the backlog fitted in one batch"
    assert all(first == 402 for first, second, _ in ends(topic) if second)


def test_a_record_waits_for_a_partition_that_was_just_added(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    with topic.broker.admin() as admin:
        admin.create_partitions({topic.name: kafka.admin.NewPartitions(4)})
    eventually(lambda: topic.open() or len(topic.producer.partitions_for(topic.name)) == 4)
    topic.write([b"0,1,-1"], partition=3)
    topic.write([b"1,2,1"], partition=0)

    tally.reaches(3)
    assert all(it == [2, 0, 0, 1] for it in ends(topic) if it[0] == 2)


def test_a_timestamp_in_the_future_does_not_hold_up_its_partition(start_cluster, topic):
    topic.write(star(1, 1), partition=0, timestamp_ms=int(time.time() + 1800) * 1000)
    topic.write(star(2, 1), partition=0)
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)

    def is_applied_while_others_arrive():
        topic.write([b"8,9,1"], partition=1)
        return tally.count() and cluster.client().ring(0).size == 3

    eventually(is_applied_while_others_arrive)


def test_producers_clocks_order_partitions_only_on_the_operators_word(sites: Callable[..., Site], topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.assurances.clear()
    topic.connect(site)
    feed_in_rounds(topic, tally, [1])
    topic.disconnect()
    topic.write([b"0,1,-1"], partition=0)
    topic.write([b"2,1,1"], partition=1, timestamp_ms=int(time.time() - 60) * 1000)
    assert stops_before_it_has(2, topic, tally) and tally.count() == 1
    assert "give --clocks-agree" in refusal(topic, site)
    topic.connect(site, "--clocks-agree")
    tally.reaches(3)
