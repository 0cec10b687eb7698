"""Debezium's events for which a connector without keyed rows needs an operator's word."""

import json
from collections.abc import Callable

import pytest
from broker import Topic
from cluster import Cluster
from connector import Tally, refusal, wait_for_round

SET_UP = "--debezium-set-up"


@pytest.fixture(autouse=True)
def without_keys(topic: Topic) -> None:
    topic.assurances.append("--no-keys")


def change(op: str, read_at: int, **source: object) -> tuple[bytes, bytes]:
    event = {"op": op, "before" if op == "d" else "after": {"from": 1, "to": 2}, "source": source, "ts_ms": read_at}
    return json.dumps(event).encode(), b'{"id":1}'


@pytest.mark.parametrize("op", ["r", "c"])
def test_no_event_is_applied_without_a_word_on_the_settings_that_events_cannot_show(
    start_cluster: Callable[..., Cluster], topic: Topic, op: str
) -> None:
    tally = Tally(cluster := start_cluster(nodes=1))
    topic.write([change(op, 10, connector="postgresql", lsn=100)], partition=0)
    said = refusal(topic, cluster, "--never-repeats", "--set-aside-before", "0:1")
    assert all(it in said for it in ("skipped.operations=none", "snapshot.max.threads=1", "message.key.columns"))
    assert tally.count() == 0
    topic.connect(cluster, SET_UP)
    tally.reaches(1)


def test_a_key_that_is_used_again_needs_a_word_and_its_repeats_still_count_once(
    start_cluster: Callable[..., Cluster], topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster(nodes=1))
    events = [change("c", at, connector="postgresql", lsn=lsn) for at in (10, 400) for lsn in (100, 200)]
    topic.write(events, partition=0)
    assert "--reused-keys" in refusal(topic, cluster, SET_UP)
    topic.connect(cluster, SET_UP, "--reused-keys")
    wait_for_round(topic, start=4, end=4)
    assert tally.count() == 2


def test_a_change_that_a_failover_may_have_repeated_needs_a_word(
    start_cluster: Callable[..., Cluster], topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster(nodes=1))
    for op, read_at, pos in ("c", 10, 100), ("d", 10, 200), ("c", 5000, 300):
        topic.write([change(op, read_at, connector="mysql", gtid="86f9869f:1", pos=pos)], partition=0)
    assert "--no-failover-before" in refusal(topic, cluster, SET_UP)
    topic.connect(cluster, SET_UP, "--no-failover-before", "0:3")
    tally.reaches(3)


def test_events_without_a_known_place_need_a_word_that_they_never_repeat(
    start_cluster: Callable[..., Cluster], topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster())
    source = {"connector": "mongodb", "ts_ms": 1000, "ord": 1}
    event = json.dumps({"op": "c", "after": '{"from": 1, "to": 2}', "source": source}).encode()
    topic.write([event, event], partition=0)
    assert "--never-repeats" in refusal(topic, cluster, SET_UP)
    topic.connect(cluster, SET_UP, "--never-repeats")
    tally.reaches(2)


def test_events_without_a_key_need_a_word_that_they_never_repeat(
    start_cluster: Callable[..., Cluster], topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster())
    source = {"connector": "postgresql", "ts_ms": 1000, "lsn": 100}
    event = json.dumps({"op": "c", "after": {"from": 1, "to": 2}, "source": source}).encode()
    topic.write([event, event], partition=0)
    assert "primary key" in refusal(topic, cluster, SET_UP)
    topic.connect(cluster, SET_UP, "--never-repeats")
    tally.reaches(2)


def test_a_flattened_event_with_no_schema_or_key_is_known_by_its_header(
    start_cluster: Callable[..., Cluster], topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster(nodes=1))
    headers = [("__debezium.context.connectorName", b"postgresql")]
    topic.write([b'{"id": 5, "from": 0, "to": 1, "delta": 1}'], partition=0, headers=headers)
    assert "ExtractNewRecordState" in refusal(topic, cluster)
    topic.connect(cluster, "--plain-rows")
    tally.reaches(1)
