"""What the connector publishes: every announcement that is kept, and how far each has read."""

import contextlib
import itertools
import random
import time
import urllib.error
import urllib.request

import kafka
import pytest
from cluster import eventually
from connector import Tally, feed_in_rounds, star, wait_for_round, wait_until_applied


def published(topic, last):
    eventually(lambda: any(it["epoch"] >= last for it in topic.read(".announcements")))
    return topic.read(".announcements")


def test_after_an_absence_every_kept_announcement_is_published_and_the_gap_recorded(start_cluster, topic):
    tally = Tally(cluster := start_cluster(keep="0s"))
    topic.connect(cluster)
    feed_in_rounds(topic, tally, [1])
    wait_for_round(topic, start=1, end=1)
    before = published(topic, tally.counted - 1)
    topic.disconnect()
    tally.count(closes=50)
    tally.outlive_ids()

    topic.connect(cluster)
    first, *rest = published(topic, tally.counted - 1)[len(before) :]
    assert len(rest) >= 300
    assert [it["epoch"] for it in rest] == list(range(first["epoch"] + 1, tally.counted))
    assert first["gap"] == {"first": before[-1]["epoch"] + 1, "last": first["epoch"] - 1}
    assert all("gap" not in it and it["offsets"] == [1, 0, 0] for it in rest)

    def is_gone(address):
        try:
            urllib.request.urlopen(f"http://{address}/v1/announcements?from={first['gap']['last']}").close()
        except urllib.error.HTTPError as error:
            return error.code == 410

    assert any(map(is_gone, cluster.addresses))


@pytest.mark.parametrize("copies", [1, 2])
def test_offsets_are_exactly_what_each_epoch_holds_through_crashes(start_cluster, topic, copies):
    cluster, dice = start_cluster(epoch_every="100ms"), random.Random(2)
    running = [topic.connect(cluster) for _ in range(copies)]
    for step in range(120):
        topic.write(star(1 + step * 10, 10))
        time.sleep(dice.uniform(0, 0.05))
        if step % 30 == 29:
            running.pop(0).kill()
            time.sleep(0.3)
            running.append(topic.connect(cluster))

    totals = list(itertools.accumulate(it.changes for it in wait_until_applied(cluster, 1201)))
    records = [it for it in published(topic, len(totals)) if it["epoch"] < len(totals)]
    known = [it for it in records if it["offsets"] is not None]
    assert [sum(it["offsets"]) for it in known] == [totals[it["epoch"]] for it in known]
    # Only a batch that takes seconds to be acknowledged leaves an epoch without its offsets.
    assert len(known) > len(records) / 2


def test_lag_monitors_see_what_is_applied_and_moving_that_changes_nothing(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.connect(cluster, "--group", "watched")
    topic.write(star(1, 2), partition=2)
    eventually(lambda: topic.committed("watched") == [0, 0, 2])

    cluster.stop()
    topic.write(star(3, 1), partition=0)
    time.sleep(2.5)
    assert topic.committed("watched") == [0, 0, 2]

    topic.disconnect()
    with contextlib.closing(kafka.KafkaConsumer(bootstrap_servers=topic.broker.address, group_id="watched")) as other:
        other.commit({kafka.TopicPartition(topic.name, it): kafka.OffsetAndMetadata(1, "", -1) for it in (0, 2)})
    for node in range(3):
        cluster.start(node)
    topic.connect(cluster, "--group", "watched")
    eventually(lambda: topic.committed("watched") == [1, 0, 2])
    assert tally.count() == 3
