"""No record is skipped or applied twice for an option that says where a topic begins."""

import contextlib
import time

from broker import Topic
from connector import Tally, expire, refusal, star
from test_kafka_events import at
from test_kafka_unlinks import Sites, sums


def test_a_time_without_its_zone_is_refused(sites: Sites, topic: Topic) -> None:
    site = sites(nodes=1)
    for text in "2026-03-01 12:00:00", "2026-03-01T12:00:00":
        assert topic.connect(site, "--start-at", text).wait(60) == 2


def test_a_connector_that_has_read_nothing_takes_a_new_start_for_all_its_topics(sites: Sites, topic: Topic) -> None:
    tally, start = Tally(site := sites(nodes=1)), int(time.time() * 1000) - 60_000
    with contextlib.ExitStack() as stack:
        second, third = (stack.enter_context(contextlib.closing(Topic(topic.broker, topic.name + it))) for it in "23")
        for first, each in (10, topic), (20, second), (30, third):
            for step in 1, 2:
                each.write(star(first + step, 1), partition=0, timestamp_ms=start + first // 10 + 10 * step)
        topic.assurances = ["--also", f"links={second.name}"]
        # Each topic has one partition in use, and only their clocks order them.
        assert "--clocks-agree" in refusal(topic, site)
        assert "--clocks-agree" in refusal(topic, site, "--start-at", at(start + 20))
        topic.assurances.append("--clocks-agree")
        topic.connect(site)
        tally.reaches(2)
        topic.disconnect()

        topic.assurances += ["--also", f"links={third.name}"]
        assert "give --start-at" in refusal(topic, site)
        topic.connect(site, "--start-at", at(start + 21))
        tally.reaches(3)
    assert sums(site) == {12: 1, 22: 1, 32: 1}


def test_a_first_start_that_stopped_binds_no_later_one(sites: Sites, topic: Topic) -> None:
    tally, topic.assurances = Tally(site := sites(nodes=1)), []
    for to in range(4):
        topic.write(star(to + 1, 1), partition=to % 2)
    assert "--clocks-agree" in refusal(topic, site)
    expire(topic, before=1)
    topic.connect(site, "--clocks-agree")
    tally.reaches(3)
