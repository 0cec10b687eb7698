"""An input ends up like the table that a topic follows, whatever is repeated and however late it is read."""

import json
from collections.abc import Callable

import pytest
from broker import Topic
from cluster import Cluster, eventually
from connector import Tally, leave_a_round_unsent, refusal, wait_for_round

StartCluster = Callable[..., Cluster]


@pytest.fixture(autouse=True)
def debezium_is_set_up(topic: Topic) -> None:
    topic.assurances += ["--debezium-set-up", "--no-keys"]


def event(op: str, lsn: int, to: int) -> tuple[bytes, bytes]:
    source = {"connector": "postgresql", "lsn": lsn, "ts_ms": 1000}
    value = {"op": op, "before" if op == "d" else "after": {"from": 1, "to": to}, "source": source}
    return json.dumps(value).encode(), b'{"to":%d}' % to


def test_what_debezium_repeats_counts_once_across_restarts_and_a_second_snapshot_stops(
    start_cluster: StartCluster, topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster())
    # Transactions interleave, and the rows of one COPY share a position.
    changes = [event("c", 300, 3), event("c", 200, 4), event("c", 200, 5)]
    leave_a_round_unsent(topic, cluster, [event("r", 100, 2), *changes, *changes[:2]])
    topic.connect(cluster)
    tally.reaches(4)
    topic.write([*changes, event("d", 400, 3)], partition=0)
    tally.reaches(5)
    topic.write([event("d", 400, 3), event("d", 500, 4)], partition=1)
    tally.reaches(6)
    links = cluster.client().get("/v1/accounts/1/links")["links"]
    assert {int(it["to"]): it["sum"] for it in links} == {2: 1, 5: 1}

    topic.disconnect()
    topic.write([event("r", 600, 2)], partition=0)
    assert "snapshot" in refusal(topic, cluster)


@pytest.mark.parametrize("input", ["links", "unlinks"])
def test_an_incremental_snapshot_stops_though_it_has_no_position(
    start_cluster: StartCluster, topic: Topic, input: str
) -> None:
    source = {"connector": "postgresql", "lsn": None, "snapshot": "incremental"}
    again = json.dumps({"op": "r", "after": {"from": 1, "to": 2}, "source": source}).encode()
    topic.write([event("c", 100, 2), again], partition=0)
    assert "snapshot" in refusal(topic, start_cluster(), "--input", input)


def test_a_flag_that_is_cleared_within_one_batch_or_one_epoch_ends_up_cleared(
    start_cluster: StartCluster, topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster())
    topic.write([b"7,true", b"8,true", b"9,true", b"007,false"], partition=0)
    topic.create(".progress")
    topic.connect(cluster, "--input", "flags")
    wait_for_round(topic, start=4, end=4)
    topic.write([b"8,false"], partition=0)
    wait_for_round(topic, start=4, end=5)

    eventually(lambda: tally.count() >= 4)
    tally.count()
    assert [cluster.client().get(f"/v1/accounts/{it}")["flagged"] for it in (7, 8, 9)] == [False, False, True]
