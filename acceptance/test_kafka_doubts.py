"""The connector stops where a table's links may be wrong, though its topic looks sound."""

import json
import subprocess
from pathlib import Path

import pytest
from broker import Topic
from cluster import PROGRAM
from connector import Tally, refusal, why_it_stops
from test_kafka_keyed import SET_UP, Sites, after_a_snapshot, after_writing, event, link, linked

CLASS = "io.debezium.connector.mysql.MySqlConnector"
OF_CONNECT = {
    "connector.class": CLASS,
    "skipped.operations": "none",
    "value.converter": "org.apache.kafka.connect.json.JsonConverter",
    "value.converter.replace.null.with.default": False,
}
FILES = {
    "connector.json": json.dumps({"name": "shop", "config": OF_CONNECT}),
    "application.properties": f"""
        debezium.source.connector.class={CLASS}
        debezium.source.skipped.operations=none
        debezium.format.value=json
        debezium.format.value.replace.null.with.default=false
    """,
}


def test_no_event_is_applied_until_debeziums_settings_have_been_seen(
    sites: Sites, topic: Topic, tmp_path: Path
) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.write([event("c", 1, 1, link(1))], partition=0)
    bare = [PROGRAM, "kafka", "--brokers", topic.broker.address, "--topic", topic.name, "--to", site.addresses[0]]
    topic.connectors.append(subprocess.Popen([*bare, SET_UP], stderr=subprocess.PIPE, text=True))
    assert "give --kafka-connect" in why_it_stops(topic.connectors[-1]) and tally.count() == 0
    for place, (name, text) in enumerate(FILES.items(), 2):
        (file := tmp_path / name).write_text(text.replace("false", "true"))
        flags = SET_UP, "--debezium-settings", str(file)
        assert "replace.null.with.default=false" in refusal(topic, site, *flags)
        file.write_text(text)
        topic.write([event("c", place, place, link(place))], partition=0)
        connector = topic.connect(site, *flags, stderr=subprocess.PIPE, text=True)
        tally.reaches(place)
        file.write_text(text.replace("none", "t"))
        assert "skipped.operations=none" in why_it_stops(connector)


def of_transaction(key: int, to: int, pos: int) -> tuple[bytes, bytes]:
    """Debezium reads each a minute after the last."""
    value, name = event("u", 5, key, link(to), connector="mysql", gtid="uuid:7", file="bin.1", pos=pos)
    return json.dumps(json.loads(value) | {"ts_ms": 60_000 * pos}).encode(), name


@pytest.mark.parametrize("repeated", [1, 2])
def test_it_stops_where_another_server_may_repeat_a_transaction_further_on(
    sites: Sites, topic: Topic, repeated: int
) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site, SET_UP)
    topic.write([of_transaction(1, to, 100 + to) for to in (1, 2, 3)], partition=0)
    tally.reaches(3)
    topic.disconnect()
    topic.write([of_transaction(1, repeated, 902)], partition=0)
    assert "another server's repeat; give --set-aside-before 0:4" in refusal(topic, site, SET_UP)
    assert (tally.count(), set(linked(site))) == (3, {3})


def test_a_transaction_that_has_changed_no_row_twice_may_come_again_further_on(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site, SET_UP)
    topic.write([of_transaction(key, key, pos) for key, pos in [(1, 1), (2, 2), (3, 3), (2, 902)]], partition=0)
    tally.reaches(4)
    assert set(linked(site)) == {1, 2, 3}


def test_it_stops_at_a_snapshot_whose_only_row_is_not_marked_as_the_last(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    connector = topic.connect(site, SET_UP, stderr=subprocess.PIPE, text=True)
    after_writing(topic, tally, event("c", 1, 1, link(1)))
    # Another table has the row that is marked as the last.
    topic.write([event("r", 10, 2, link(2), snapshot="first")], partition=0)
    said = why_it_stops(connector)
    assert "the only row of its snapshot" in said and "--set-aside-before 0:2" in said
    topic.connect(site, SET_UP, "--set-aside-before", "0:2")
    tally.reaches(2)
    assert set(after_a_snapshot(topic, tally, event("r", 20, 2, link(2), snapshot="last"))) == {2}


def test_a_connector_of_several_topics_is_not_advised_to_move_to_keys(sites: Sites, topic: Topic) -> None:
    tally, also = Tally(site := sites(nodes=1)), ["--also", f"unlinks={topic.name}.unlinks"]
    topic.create(".unlinks")
    topic.connect(site, SET_UP, "--no-keys", *also)
    after_writing(topic, tally, event("c", 1, 1, link(1)))
    topic.disconnect()
    said = refusal(topic, site, SET_UP, *also)
    assert "needs --no-keys" in said and "--move-to-keys" not in said
