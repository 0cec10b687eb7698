"""The connector gets on with very many alerts, expired notes, small nodes and a broker that is down."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import kafka
import pytest
from broker import Broker, SecondBroker, Topic
from cluster import Cluster, eventually
from connector import Tally, feed_in_rounds, star, wait_for_round

StartCluster = Callable[..., Cluster]


def end_of(topic: Topic, suffix: str) -> dict[kafka.TopicPartition, int]:
    with contextlib.closing(kafka.KafkaConsumer(bootstrap_servers=topic.broker.address)) as consumer:
        return consumer.end_offsets([kafka.TopicPartition(topic.name + suffix, 0)])


def test_alerts_that_are_slow_to_write_are_committed_in_parts_and_once(
    start_cluster: StartCluster, topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster())
    cluster.client().send([(it, True) for it in range(30_000)], input="flags")
    tally.reaches(30_000)
    connector, written = topic.connect(cluster, "--alerts"), topic.segment(".alerts")
    while not (written.exists() and written.stat().st_size):
        time.sleep(0.001)
    connector.send_signal(signal.SIGSTOP)
    time.sleep(2.5)
    size = written.stat().st_size
    connector.send_signal(signal.SIGCONT)
    while written.stat().st_size < size + 1_000_000:
        time.sleep(0.001)
    topic.disconnect()
    assert b"next_page" in topic.segment(".alerted").read_bytes()

    topic.connect(cluster, "--alerts")
    eventually(lambda: len(topic.alerts()) >= 30_000)
    assert [int(it["ring"]) for it in topic.alerts()] == list(range(30_000))


@pytest.mark.parametrize("expired", [[".alerted"], [".alerted", ".alerts"]], ids=["notes", "both"])
def test_no_alert_is_repeated_once_its_note_expires(
    start_cluster: StartCluster, topic: Topic, expired: list[str]
) -> None:
    def flag(account: int) -> None:
        cluster.client().send([(account, True)], input="flags")
        eventually(lambda: tally.count() and any(it.get("ring") == str(account) for it in topic.alerts()))

    tally = Tally(cluster := start_cluster())
    topic.connect(cluster, "--alerts")
    flag(1)
    topic.disconnect()
    with topic.broker.admin() as admin:
        for suffix in expired:
            admin.delete_records(end_of(topic, suffix))

    topic.connect(cluster, "--alerts")
    eventually(lambda: tally.count() and any("gap" in it for it in topic.alerts()))
    flag(2)
    assert [it.get("ring") for it in topic.alerts()] == ["1", None, "2"][len(expired) - 1 :]


def test_small_nodes_get_a_backlog_in_small_batches(
    start_cluster: StartCluster, topic: Topic, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("TIDEWATER_MEMORY", "256MiB")
    topic.write(star(1, 1000) * 30, partition=0)
    topic.connect(cluster := start_cluster())
    Tally(cluster).reaches(30_000)
    assert max(it["spans"][0]["end"] - it["spans"][0]["start"] for it in topic.read(".progress")) < 20_000


@pytest.fixture
def two_brokers(tmp_path: Path) -> Iterator[list[Broker]]:
    (tmp_path / "second").mkdir()
    brokers = [first := Broker(tmp_path), SecondBroker(tmp_path / "second", first)]
    with contextlib.ExitStack() as stack:
        for broker in brokers:
            broker.start()
            stack.callback(broker.kill)
        with first.admin() as admin:
            eventually(lambda: sum(not it.get("is_fenced") for it in admin.describe_cluster()["brokers"]) == 2)
        yield brokers


def placed(broker: Broker, homes: dict[str, list[int]]) -> contextlib.closing[Topic]:
    """The topic `links`. It and the connector's topics, by their suffixes, are on these brokers."""
    with broker.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic(f"links{it}", -1, -1, {0: homes[it]}) for it in homes])
    return contextlib.closing(Topic(broker, "links"))


def test_a_broker_that_is_down_gets_its_replicas_and_is_waited_for(
    start_cluster: StartCluster, two_brokers: list[Broker]
) -> None:
    (first, second), tally = two_brokers, Tally(cluster := start_cluster())
    with placed(first, {"": [1], ".announcements": [2]}) as topic:
        second.process.terminate()
        second.process.wait()
        connector = topic.connect(cluster)
        # A topic that stays unknown for 10 s is taken not to exist.
        time.sleep(13)
        assert connector.poll() is None
        second.start()
        feed_in_rounds(topic, tally, [1])
        eventually((second.folder / "data/links.progress-0").exists)


def test_a_round_is_read_again_from_the_new_leader_while_the_old_one_still_answers(
    start_cluster: StartCluster, two_brokers: list[Broker]
) -> None:
    def leader() -> int:
        with first.admin() as admin:
            return admin.describe_topics(["links"])[0]["partitions"][0]["leader_id"]

    (first, second), tally = two_brokers, Tally(cluster := start_cluster())
    with placed(first, {"": [2, 1], ".progress": [1], ".rejected": [1], ".announcements": [1]}) as topic:
        sleeper = topic.connect(cluster)
        feed_in_rounds(topic, tally, [1])
        sleeper.send_signal(signal.SIGSTOP)
        topic.write(star(2, 1))
        second.relay.cut()
        eventually(lambda: leader() == 1)
        topic.open()
        # This copy writes down a round, and is then held up by its reports, which nobody reads.
        topic.write([*star(3, 1), *[b"malformed"] * 100])
        topic.connect(cluster, "--set-aside-unreadable", stderr=subprocess.PIPE, pipesize=4096)
        wait_for_round(topic, start=1, end=103)
        sleeper.send_signal(signal.SIGCONT)
        tally.reaches(3)
