"""Debezium's events whose repeats the connector cannot recognize."""

import json
from collections.abc import Callable

from broker import Topic
from cluster import Cluster
from connector import Tally, refusal


def test_events_without_a_known_place_need_a_word_that_they_never_repeat(
    start_cluster: Callable[..., Cluster], topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster())
    source = {"connector": "mongodb", "ts_ms": 1000, "ord": 1}
    event = json.dumps({"op": "c", "after": '{"from": 1, "to": 2}', "source": source}).encode()
    topic.write([event, event], partition=0)
    assert "--never-repeats" in refusal(topic, cluster)
    topic.connect(cluster, "--never-repeats")
    tally.reaches(2)


def test_events_without_a_key_need_a_word_that_they_never_repeat(
    start_cluster: Callable[..., Cluster], topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster())
    source = {"connector": "postgresql", "ts_ms": 1000, "lsn": 100}
    event = json.dumps({"op": "c", "after": {"from": 1, "to": 2}, "source": source}).encode()
    topic.write([event, event], partition=0)
    assert "primary key" in refusal(topic, cluster)
    topic.connect(cluster, "--never-repeats")
    tally.reaches(2)
