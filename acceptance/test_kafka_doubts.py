"""The connector stops where a table's links may be wrong, though its topic looks sound."""

import json
import subprocess
import time
from pathlib import Path

import kafka
import pytest
from backup_sites import result_of
from broker import Topic
from cluster import PROGRAM
from connector import Tally, refusal, why_it_stops
from registry import Registry, record
from test_kafka_keyed import SET_UP, Sites, after_a_snapshot, after_writing, event, link, linked

CLASS = "io.debezium.connector.mysql.MySqlConnector"
KEY_TYPES = {1: "int", 2: ["null", "long"]}
OF_CONNECT = {
    "connector.class": CLASS,
    "skipped.operations": "none",
    "value.converter": "org.apache.kafka.connect.json.JsonConverter",
    "value.converter.replace.null.with.default": False,
    "notification.enabled.channels": "sink",
    "notification.sink.topic.name": "debezium-notifications",
}
FILES = {
    "connector.json": json.dumps({"name": "shop", "config": OF_CONNECT}),
    "application.properties": f"""
        debezium.source.connector.class={CLASS}
        debezium.source.skipped.operations=none
        debezium.format.value=json
        debezium.format.value.replace.null.with.default=false
        debezium.source.notification.enabled.channels=log,sink
        debezium.source.notification.sink.topic.name=debezium-notifications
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


def test_a_transform_that_copies_rows_must_keep_their_nulls_too(sites: Sites, topic: Topic, tmp_path: Path) -> None:
    config = OF_CONNECT | {"transforms": "route, flat", "transforms.route.type": "a.RegexRouter"}
    config["transforms.flat.type"] = "io.debezium.transforms.ExtractNewRecordState"
    (file := tmp_path / "shop.json").write_text(json.dumps(config))
    topic.assurances += [SET_UP, "--debezium-settings", str(file)]
    topic.write([event("c", 1, 1, link(1))], partition=0)
    assert "needs transforms.flat.replace.null.with.default=false" in refusal(topic, site := sites(nodes=1))
    file.write_text(json.dumps(config | {"transforms.flat.replace.null.with.default": "false"}))
    topic.connect(site)
    Tally(site).reaches(1)


def test_it_stops_at_an_avro_key_that_becomes_optional(sites: Sites, topic: Topic) -> None:
    schemas = {f"/schemas/ids/{at}": {"schema": json.dumps(record("Key", id=it))} for at, it in KEY_TYPES.items()}
    tally, flags = Tally(site := sites(nodes=1)), [SET_UP, "--schema-registry", Registry(schemas).url]
    topic.connect(site, *flags)
    # The key 1 has one byte, and then two.
    after_writing(topic, tally, (event("c", 1, 1, link(1))[0], b"\0\0\0\0\1\2"))
    topic.disconnect()
    topic.write([(event("d", 2, 1)[0], b"\0\0\0\0\2\2\2")], partition=0)
    assert "give --new-key id:avro-null-or-number," in refusal(topic, site, *flags)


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


def read(key: int, op: str = "c", at: int | None = None, **source: object) -> tuple[bytes, bytes]:
    """A row of `shop.public.links`. By default its key is also its place, and when Debezium read it."""
    value, name = event(op, at or key, key, link(key), name="shop", schema="public", table="links", **source)
    return json.dumps(json.loads(value) | {"ts_ms": at or key}).encode(), name


def scanned(at: int, rows: int) -> bytes:
    """The notification of a snapshot of that table."""
    data = {"connector_name": "shop", "scanned_collection": "public.links", "status": "SUCCEEDED"}
    note = {"aggregate_type": "Initial Snapshot", "type": "TABLE_SCAN_COMPLETED", "timestamp": at}
    return json.dumps({"payload": note | {"additional_data": data | {"total_rows_scanned": str(rows)}}}).encode()


def notify(topic: Topic, file: Path) -> None:
    """Has the topic's connectors read notifications from `.notes`."""
    topic.create(".notes")
    file.write_text(json.dumps(OF_CONNECT | {"notification.sink.topic.name": f"{topic.name}.notes"}))
    topic.assurances += [SET_UP, "--debezium-settings", str(file)]


def test_a_snapshot_removes_no_row_until_all_that_debezium_has_counted_have_come(
    sites: Sites, topic: Topic, tmp_path: Path
) -> None:
    tally = Tally(site := sites(nodes=1))
    notify(topic, tmp_path / "shop.json")
    topic.connect(site)
    for key in 1, 2, 3:
        topic.write([read(key)], partition=key - 1)
        tally.reaches(key)
    topic.write([read(1, "r", 10, snapshot="last")], partition=0)
    topic.write([scanned(11, rows=2)], ".notes")
    tally.reaches(4)
    # Debezium's producer waits for a silent broker, for longer than a quiet partition is waited for.
    time.sleep(6)
    assert (tally.count(), set(linked(site))) == (4, {1, 2, 3})
    topic.write([read(2, "r", 10, snapshot="first")], partition=1)
    tally.reaches(6)
    assert set(linked(site)) == {1, 2}


def test_a_snapshot_of_the_quiet_table_repairs_what_a_passed_one_could_not(
    sites: Sites, topic: Topic, tmp_path: Path
) -> None:
    tally = Tally(site := sites(nodes=1))
    notify(topic, tmp_path / "shop.json")
    topic.write([read(3, at=1), read(2, at=6)], partition=1)
    topic.connect(site)
    tally.reaches(2)
    topic.disconnect()
    topic.write([read(1, "r", 5, snapshot="last")], partition=0)
    topic.connect(site, "--set-aside-before", "0:1")
    tally.reaches(3)
    topic.write([scanned(7, rows=1)], ".notes")
    assert after_a_snapshot(topic, tally, read(1, "r", 7, snapshot="last")) == {1: 1}


def test_it_stops_at_a_table_whose_snapshots_have_a_query_of_their_own(
    sites: Sites, topic: Topic, tmp_path: Path
) -> None:
    def override(tables: str) -> None:
        file.write_text(
            json.dumps(OF_CONNECT | {"topic.prefix": "shop", "snapshot.select.statement.overrides": tables})
        )

    tally, file = Tally(site := sites(nodes=1)), tmp_path / "shop.json"
    topic.assurances += [SET_UP, "--debezium-settings", str(file)]
    topic.write([read(1)], partition=0)
    override("public.notes")
    topic.connect(site)
    tally.reaches(1)
    topic.disconnect()
    override("public.notes, public.links")
    assert "names `shop.public.links`" in refusal(topic, site)


def test_it_stops_if_notifications_have_expired_that_it_has_not_read(
    sites: Sites, topic: Topic, tmp_path: Path
) -> None:
    def expire_notes(before: int) -> None:
        with topic.broker.admin() as admin:
            admin.delete_records({kafka.TopicPartition(f"{topic.name}.notes", 0): before})

    tally = Tally(site := sites(nodes=1))
    notify(topic, tmp_path / "shop.json")
    topic.write([read(10)], partition=0)
    topic.write([scanned(15, rows=0), scanned(16, rows=1)], ".notes")
    expire_notes(1)
    assert "have expired unread" in (said := refusal(topic, site)) and "--set-aside-before 0:0" in said
    topic.connect(site, "--set-aside-before", "0:0")
    tally.reaches(1)
    topic.disconnect()
    expire_notes(2)
    topic.connect(site)
    assert set(after_writing(topic, tally, read(20))) == {10, 20}


def test_a_start_that_was_given_a_time_does_not_make_a_table_skip_its_snapshot(sites: Sites, topic: Topic) -> None:
    now = int(time.time())
    topic.write([event("r", 1, 1, link(1), snapshot="last")], partition=0, timestamp_ms=(now - 90) * 1000)
    topic.write([event("c", 2, 2, link(2))], partition=0)
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(now - 60))
    assert SET_UP in refusal(topic, site := sites(nodes=1), "--start-at", since)
    assert "would skip Debezium's snapshot" in refusal(topic, site, SET_UP)
    topic.connect(site, SET_UP, "--name", f"{topic.name}-2")
    Tally(site).reaches(3)
    assert set(linked(site)) == {1, 2}


def test_a_snapshot_of_an_empty_table_removes_its_rows_also_in_a_restored_cluster(
    sites: Sites, topic: Topic, folder: Path, tmp_path: Path
) -> None:
    tally = Tally(old := sites(nodes=1))
    tally.count()
    old.back_up(folder.as_uri())
    (file := tmp_path / "shop.json").write_text(json.dumps(OF_CONNECT | {"notification.enabled.channels": "log"}))
    assert "notification.enabled.channels=sink" in refusal(topic, old, SET_UP, "--debezium-settings", str(file))
    notify(topic, file)
    topic.write([read(10), read(20), read(30)], partition=0)
    topic.write([scanned(15, rows=0), scanned(25, rows=1)], ".notes")
    topic.connect(old)
    tally.reaches(4)
    assert set(linked(old)) == {20, 30}
    topic.write([scanned(35, rows=0)], ".notes")
    tally.reaches(5)
    assert set(after_writing(topic, tally, read(40))) == {40}

    topic.disconnect()
    result_of((new := sites(nodes=1, empty=True)).begin_restore(folder.as_uri()))
    topic.connect(new)
    Tally(new).reaches(6)
    assert set(linked(new)) == {40}


def test_a_connector_of_several_topics_is_not_advised_to_move_to_keys(sites: Sites, topic: Topic) -> None:
    tally, also = Tally(site := sites(nodes=1)), ["--also", f"unlinks={topic.name}.unlinks"]
    topic.create(".unlinks")
    topic.connect(site, SET_UP, "--no-keys", *also)
    after_writing(topic, tally, event("c", 1, 1, link(1)))
    topic.disconnect()
    said = refusal(topic, site, SET_UP, *also)
    assert "needs --no-keys" in said and "--move-to-keys" not in said
