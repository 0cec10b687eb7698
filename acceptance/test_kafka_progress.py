"""The progress of topics with many partitions or long names, and what an operator's word covers."""

import contextlib
import json
import re
import signal
import subprocess
import time

import kafka
from broker import Topic
from cluster import eventually
from connector import Tally, expire, feed_in_rounds, refusal, star, wait_for_round, wait_until_applied, why_it_stops


def test_rounds_list_only_the_partitions_that_changed_and_a_restart_reads_them(start_cluster, broker):
    tally = Tally(cluster := start_cluster())
    with broker.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic("wide", 50, 1)])
    with contextlib.closing(Topic(broker, "wide")) as topic:
        for account in range(1, 41):
            if account % 15 == 1:
                topic.disconnect()
                topic.connect(cluster)
            topic.write(star(account, 1), partition=account % 7 * 7)
            tally.reaches(account)

        assert cluster.client().ring(0).size == 41
        # A whole round has over 3,000 bytes.
        assert topic.segment(".progress").stat().st_size < 1000 * len(topic.read(".progress"))
        eventually(lambda: sum(topic.read(".announcements")[-1]["offsets"] or []) == tally.count())


def test_a_trickle_over_many_partitions_takes_under_two_gigabytes_of_progress_a_day(start_cluster, broker):
    cluster = start_cluster(epoch_every="1s")
    with broker.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic("trickle", 50, 1)])
    with contextlib.closing(Topic(broker, "trickle")) as topic:
        topic.connect(cluster)
        began = time.monotonic()
        for sent, value in enumerate(star(1, 1000)):
            time.sleep(max(0, began + sent / 100 - time.monotonic()))
            topic.producer.send(topic.name, value, partition=sent % 50)
        size, seconds = topic.segment(".progress").stat().st_size, time.monotonic() - began
        wait_until_applied(cluster, 1001)
        assert 0 < size / seconds * 86_400 < 2e9


def test_progress_of_the_last_release_goes_on_though_records_have_the_brokers_time(start_cluster, broker):
    """That release hashed the producer's time, which cannot be read any more. Its fingerprints had 64 bits."""
    tally, settings = Tally(cluster := start_cluster()), {"message.timestamp.type": "LogAppendTime"}
    with broker.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic("appended", 1, 1, topic_configs=settings)])
    with contextlib.closing(Topic(broker, "appended")) as topic:
        topic.connect(cluster)
        feed_in_rounds(topic, tally, [1, 2])
        topic.disconnect()
        rounds = "\n".join(map(json.dumps, topic.read(".progress")))
        topic.delete(".progress")
        topic.create(".progress", **settings)
        rounds = re.sub(r'("last"|"fingerprint"): \d+', rf"\1: {1 << 60}", rounds)
        topic.write(rounds.encode().splitlines(), ".progress")

        for account in (3, 4):
            topic.connect(cluster)
            feed_in_rounds(topic, tally, [account])
            topic.disconnect()


def test_a_topic_may_have_the_longest_name_that_kafka_allows(start_cluster, broker):
    tally = Tally(cluster := start_cluster())
    for length in (123, 235):
        with contextlib.closing(Topic(broker, "n" * length)) as topic:
            topic.connect(cluster)
            feed_in_rounds(topic, tally, [1, 2, 3])
    with contextlib.closing(Topic(broker, "n" * 249)) as topic:
        assert "--name" in refusal(topic, cluster)
        topic.connect(cluster, "--name", "short")
        feed_in_rounds(topic, tally, [1])


def test_an_operators_word_for_one_election_does_not_excuse_the_next(start_cluster, topic):
    def elect():
        topic.broker.kill()
        topic.broker.start()
        topic.open()
        topic.write([b"8,9,1"], partition=1)
        expire(topic, before=1)

    tally = Tally(cluster := start_cluster())
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    wait_for_round(topic, start=1, end=1)
    topic.disconnect()
    elect()
    word = re.search(r"--nothing-lost-before [\d:]+", refusal(topic, cluster))[0].split()
    running = topic.connect(cluster, *word, stderr=subprocess.PIPE, text=True)
    tally.reaches(2)

    running.send_signal(signal.SIGSTOP)
    elect()
    running.send_signal(signal.SIGCONT)
    eventually(lambda: running.poll() is not None or tally.count() > 2)
    assert tally.count() == 2
    assert "has had an election" in why_it_stops(running)
    assert "has had an election" in refusal(topic, cluster, *word)
