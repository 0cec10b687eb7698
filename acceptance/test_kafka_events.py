"""`kafka --link` reads events as `load` does, and `--start-at` goes on from a backfill."""

import contextlib
import json
import random
import time
from datetime import UTC, datetime

import kafka
from cluster import eventually
from connector import SET_ASIDE, Tally, expire, refusal, star
from registry import Registry, record
from test_events import KINDS, OPTIONS, as_lines, model, payments
from test_kafka_avro import avro

TEXT = ["--ids", "text", "--kinds", KINDS]
LINK = ["--link", "customer:who=device:device.id,card:card"]


def sightings(cluster):
    client = cluster.client()
    return sorted(tuple(it.values()) for it in client.export("sightings").to_pylist())


def pairs(cluster):
    return sorted(tuple(sorted(it[:2])) for it in sightings(cluster))


def as_json(*events):
    return [json.dumps(it).encode() for it in events]


def at(milliseconds):
    return datetime.fromtimestamp(milliseconds / 1000, UTC).isoformat()


def test_events_give_the_sightings_of_a_plain_model_once_though_the_connector_is_killed(start_cluster, topic):
    events, cluster = payments(6000), start_cluster(more_flags=TEXT)
    lines, (right, counts), tally = as_lines(events).splitlines(), model(events), Tally(cluster)
    for part in range(4):
        before = tally.changes
        topic.write(lines[part::4])
        topic.connect(cluster, *OPTIONS)
        eventually(lambda before=before: tally.count() > before)
        topic.disconnect()
    topic.connect(cluster, *OPTIONS)
    tally.reaches(counts["sightings"])
    latest = {frozenset(it[:2]): it[2] for it in sorted(right, key=lambda it: it[2])}
    assert {frozenset(it[:2]): it[2] for it in sightings(cluster)} == latest


def test_a_misspelt_field_stops_it_before_any_event_is_used_up(start_cluster, topic):
    cluster = start_cluster(more_flags=TEXT)
    topic.write(as_json({"who": 1, "device": {"id": "d"}, "card": None}, {"who": 2, "card": "c"}), partition=0)
    assert "the field `crad`" in refusal(topic, cluster, "--link", "customer:who=device:device.id,card:crad")
    assert "the field `state`" in refusal(topic, cluster, *LINK, "--where", "state = 'ok'")
    assert "the kind `phone`" in refusal(topic, cluster, "--link", "customer:who=phone:card")
    assert "leave out --columns" in refusal(topic, cluster, *LINK, "--columns", "from=who")
    topic.connect(cluster, *LINK)
    (tally := Tally(cluster)).reaches(2)
    topic.write(as_json({"who": 3}, {"who": 3, "card": "c"}), partition=0)
    tally.reaches(3)

    topic.disconnect()
    topic.write(as_json({"who": 4, "card": "c"}), partition=0)
    wider = ["--link", "customer:who=card:card,card:second_card"]
    assert "--may-lack second_card" in refusal(topic, cluster, *wider)
    topic.connect(cluster, *wider, "--may-lack", "second_card")
    tally.reaches(4)


def test_it_stops_at_a_record_that_is_no_event_and_applies_none_of_it(start_cluster, topic):
    cluster = start_cluster(more_flags=TEXT, nodes=1)
    bad = {
        "must be a number": {"who": 5, "card": "c", "cents": "many"},
        "Debezium": {"op": "c", "after": {"who": 5, "card": "c"}},
        "neither JSON nor Avro": "5,d,c",
    }
    topic.write(as_json(*bad.values(), {"who": 1, "device": {"id": "d"}, "card": "c", "cents": 1}), partition=0)
    for offset, words in enumerate(bad):
        assert words in refusal(topic, cluster, *LINK, "--where", "cents > 0", "--set-aside-before", f"0:{offset}")
    topic.connect(cluster, *LINK, "--where", "cents > 0", SET_ASIDE)
    Tally(cluster).reaches(2)
    assert pairs(cluster) == [("card:c", "customer:1"), ("customer:1", "device:d")]
    assert {it["offset"] for it in topic.read(".rejected")} == set(range(len(bad)))


def test_the_first_events_must_be_sound_and_then_no_payer_can_stop_it(start_cluster, topic):
    cluster = start_cluster(more_flags=TEXT, nodes=1)
    topic.write(as_json({"who": 1, "device": {"id": "d"}, "card": "NULL"}), partition=0)
    assert "--null 'NULL'" in refusal(topic, cluster, *LINK)
    topic.connect(cluster, *LINK, "--null", "NULL")
    (tally := Tally(cluster)).reaches(1)
    devices = [{"id": it} for it in ("undefined", "x" * 300, 5.5, "\ud83d", ["d"])] + ["d"]
    typed = [{"memo": "Deleted"}, {"memo": "\ud83d"}, {"event": "Deleted"}, {"custom": {"deleted": "yes"}}]
    events = [{"device": it} for it in devices] + typed
    topic.write(as_json(*({"who": 10 + at, "card": "c"} | it for at, it in enumerate(events))), partition=0)
    tally.reaches(1 + len(events))
    assert pairs(cluster) == [*(("card:c", f"customer:{10 + it}") for it in range(10)), ("customer:1", "device:d")]
    assert b"tidewater_event_doubts_total 8\n" in cluster.client()._nodes.request("GET", "/metrics").data

    topic.disconnect()
    topic.write(
        as_json({"who": 2, "card": "c", "is_deleted": False}, {"who": 3, "card": "c", "is_deleted": True}), partition=0
    )
    assert "--ignore is_deleted" in refusal(topic, cluster, *LINK, "--null", "NULL", SET_ASIDE)
    topic.connect(cluster, *LINK, "--where", "is_deleted IS NOT TRUE", "--may-lack", "device.id")
    tally.reaches(2 + len(events))
    assert not [it for it in pairs(cluster) if "customer:3" in it]


def test_an_id_that_is_its_columns_default_loses_only_its_own_link(start_cluster, topic):
    cluster, words = start_cluster(more_flags=TEXT, nodes=1), ("--link", "customer:who=card:card,device:phone")
    schema = {"fields": [{"field": "card", "type": "string", "optional": True, "default": "c0"}]}
    events = [{"schema": schema, "payload": {"who": it, "card": f"c{it}", "phone": "d"}} for it in (1, 0)]
    topic.write(as_json(events[0]), partition=0)
    topic.connect(cluster, *words)
    (tally := Tally(cluster)).reaches(2)
    topic.write(as_json(events[1]), partition=0)
    tally.reaches(3)
    assert pairs(cluster) == [("card:c1", "customer:1"), ("customer:0", "device:d"), ("customer:1", "device:d")]


def test_a_round_that_was_written_down_keeps_its_mapping_and_an_envelope_gives_its_times(start_cluster, topic):
    cluster = start_cluster(more_flags=TEXT)
    schema = {"fields": [{"field": "ts", "type": "int64", "name": "org.apache.kafka.connect.data.Timestamp"}]}
    event = {"who": 1, "card": "c", "device": {"id": "d"}, "ts": 4_000_000_000_000}
    topic.create(".rejected", **{"max.message.bytes": "1"})
    topic.write([*as_json({"schema": schema, "payload": event}), b"malformed"], partition=0)
    first = ["--link", "customer:who=card:card", "--time", "ts", "--for", "1s"]
    assert ".rejected" in refusal(topic, cluster, SET_ASIDE, *first)
    topic.delete(".rejected")
    topic.connect(cluster, "--link", "customer:who=device:device.id")
    Tally(cluster).reaches(1)
    assert sightings(cluster) == [("customer:1", "card:c", datetime.fromtimestamp(4_000_000_001, UTC))]


def test_events_keep_their_order_with_unlinks(start_cluster, topic):
    cluster, now = start_cluster("100ms", more_flags=TEXT), int(time.time() * 1000)
    topic.create("-unlinks")
    topic.write(as_json({"who": 1, "device": {"id": "d"}, "card": "c"}), timestamp_ms=now - 3000)
    topic.write([b"customer:1,card:c", b"customer:2,card:c"], "-unlinks", timestamp_ms=now - 2000)
    topic.write(as_json({"who": 2, "card": "c"}), timestamp_ms=now - 1000)
    topic.connect(cluster, *LINK, "--also", f"unlinks={topic.name}-unlinks")
    cluster.client().wait_for(0)
    eventually(lambda: pairs(cluster) == [("card:c", "customer:2"), ("customer:1", "device:d")])


def test_a_backfill_and_a_start_at_its_end_count_each_link_once_whatever_the_order_of_times(start_cluster, topic):
    cluster, draw, start = start_cluster(), random.Random(3), int(time.time() * 1000) - 60_000
    times = [start - 300 + 2 * number + draw.randrange(-40, 40) for number in range(300)] + [start - 1, start]
    for number, when in enumerate(times):
        topic.producer.send(topic.name, star(number + 1, 1)[0], partition=number % 2, timestamp_ms=when)
    topic.write(star(1000, 1), partition=2, timestamp_ms=start - 5)
    cluster.client().send([(0, 1000, 1)] + [(0, number + 1, 1) for number, it in enumerate(times) if it < start])
    topic.connect(cluster, "--start-at", at(start))
    (tally := Tally(cluster)).reaches(303)
    assert 0 < len(topic.read(".rejected")) < 60, "only the stragglers are read"

    topic.disconnect()
    assert "leave out --start-at" in refusal(topic, cluster, "--start-at", at(start + 1))
    topic.write(star(1, 1), partition=2, timestamp_ms=start - 9)
    topic.write(star(1001, 1), partition=2)
    topic.connect(cluster)
    tally.reaches(304)
    assert cluster.client().links(0)["sum"].to_pylist() == [1] * 304


def test_it_starts_between_transactions(start_cluster, topic, broker):
    cluster, start = start_cluster(), int(time.time() * 1000) - 60_000
    with contextlib.closing(kafka.KafkaProducer(bootstrap_servers=broker.address, transactional_id=topic.name)) as it:
        it.init_transactions()
        for account, when, commits in [(1, start - 9, True), (2, start - 8, False), (3, start + 1, True)]:
            it.begin_transaction()
            it.send(topic.name, star(account, 1)[0], partition=0, timestamp_ms=when).get()
            (it.commit_transaction if commits else it.abort_transaction)()
    topic.connect(cluster, "--start-at", at(start), "--split-transactions")
    Tally(cluster).reaches(1)
    assert cluster.client().links(0)["to"].to_pylist() == [3]


def test_it_refuses_to_start_at_a_time_whose_records_may_have_expired(start_cluster, topic):
    cluster, start = start_cluster(), int(time.time() * 1000) - 60_000
    for account in range(1, 5):
        topic.write(star(account, 1), partition=0, timestamp_ms=start + account)
    expire(topic, before=2)
    assert "--set-aside-before 0:2" in refusal(topic, cluster, "--start-at", at(start))
    assert topic.connect(cluster, "--start-at", at(start + 10**7)).wait(60) == 2
    topic.connect(cluster, "--start-at", at(start + 4))
    Tally(cluster).reaches(1)


def test_avro_events_give_their_nested_ids_and_their_times(start_cluster, topic):
    when = {"type": "long", "logicalType": "timestamp-millis"}
    schema = record("Payment", who="long", device=record("Device", id="string"), card=["null", "string"], ts=when)
    cluster, registry = start_cluster(more_flags=TEXT), Registry({"/schemas/ids/1": {"schema": json.dumps(schema)}})
    topic.write([avro(1, 7, b"d", 0, 5), avro(1, 8, b"d", 1, b"c", 6)], partition=0)
    topic.connect(cluster, *LINK, "--time", "ts", "--for", "50000d", "--schema-registry", registry.url)
    Tally(cluster).reaches(3)
    assert pairs(cluster) == [("card:c", "customer:8"), ("customer:7", "device:d"), ("customer:8", "device:d")]
    assert {(it[2].year, it[2].microsecond) for it in sightings(cluster)} == {(2106, 5000), (2106, 6000)}
