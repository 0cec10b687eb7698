"""Records as producers really write them. The crate's own tests have every encoding."""

import json
import subprocess
import time
from collections.abc import Callable

import pytest
from backup_sites import Site
from broker import Topic
from cluster import Cluster
from connector import SET_ASIDE, Tally, leave_a_round_unsent, put, refusal, star
from test_kafka_events import TEXT

Sites = Callable[..., Site]
LINK = b'{"from": "0", "to": %d, "delta": "1"}'


def test_changes_in_common_encodings_are_applied(start_cluster, topic):
    values = [
        b'"0","1","1"\r\n',
        LINK % 2,
        b"\xef\xbb\xbf" + LINK % 3,
        b"\0\0\0\0\x07" + LINK % 4,
        b'{"schema": {"type": "struct"}, "payload": %s}' % (LINK % 5),
        b'{"op": "c", "before": null, "after": {"from": 0, "to": 98}}',
        b'{"op": "r", "before": null, "after": {"from": 0, "to": 99}}',
        b'{"payload": {"op": "u", "before": {"from": 0, "to": 98}, "after": {"from": 0, "to": 6}}}',
        b'{"op": "d", "before": {"from": 0, "to": 99}, "after": null}',
    ]
    topic.write(values, partition=0)
    topic.connect(cluster := start_cluster())
    Tally(cluster).reaches(len(values) + 1)
    links = cluster.client().get("/v1/accounts/0/links")["links"]
    assert {int(it["to"]): it["sum"] for it in links} == dict.fromkeys(range(1, 7), 1)
    assert topic.read(".rejected") == []


def test_avro_stops_the_connector_until_that_very_record_is_set_aside(start_cluster, topic):
    tally, avro = Tally(cluster := start_cluster()), b"\0\0\0\0\x07\x00\x12\x02"
    topic.write([*star(1, 1), avro, *star(2, 1), avro, *star(3, 1)], partition=1)
    for _ in range(2):
        said = refusal(topic, cluster)
        assert "Avro" in said and said.endswith("--set-aside-before 1:2")
    assert refusal(topic, cluster, "--set-aside-before", "1:2").endswith("--set-aside-before 1:4")

    topic.connect(cluster, "--set-aside-before", "1:4")
    tally.reaches(3)
    assert {it["offset"] for it in topic.read(".rejected") if "Avro" in it["reason"]} == {1, 3}


def test_records_that_a_misspelt_column_stopped_are_applied_once_it_is_corrected(
    start_cluster: Callable[..., Cluster], topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster(nodes=1))
    topic.write([b'{"payer": 0, "to": %d, "delta": 1}' % to for to in range(1, 1001)], partition=0)
    assert "both `payer` and `to`" in refusal(topic, cluster, "--columns", "from=payer,from=to")
    said = refusal(topic, cluster, "--columns", "from=payor")
    assert "offset 0 " in said and "no `payor`" in said and "only `payer,to,delta`" in said
    assert (tally.count(), topic.committed(), topic.read(".rejected")) == (0, [0, 0, 0], [])
    topic.connect(cluster, "--columns", "from=payer")
    tally.reaches(1000)


@pytest.mark.parametrize(
    ("input", "value", "cause"),
    [
        ("links", b'{"from": 0, "target": 1, "delta": -1}', "no `to`"),
        ("links", b"\x00\x02\x01", "not plain UTF-8"),
        ("links", None, "tombstone"),
        ("flags", b'{"account": 8, "value": true, "diff": -1}', "--ignore diff"),
    ],
    ids=["renamed", "bare-avro", "tombstone", "retracted"],
)
def test_the_connector_does_not_pass_a_removal_that_it_cannot_read(
    start_cluster: Callable[..., Cluster], topic: Topic, input: str, value: bytes | None, cause: str
) -> None:
    topic.write([(value, b"a key")], partition=0)
    assert cause in refusal(topic, start_cluster(nodes=1), "--input", input)


def test_an_id_that_looks_missing_needs_a_word_but_not_in_a_round_of_format_5(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites("--ids", "text", nodes=1))
    leave_a_round_unsent(topic, site, [b"a,NULL,1"])
    *_, unsent = topic.read(".progress")
    topic.delete(".progress")
    topic.write([json.dumps(unsent | {"after": None, "format": 5}).encode()], ".progress", partition=0)
    topic.write([b"b,NULL,1"], partition=0)
    assert "--allow-id 'NULL'" in refusal(topic, site)
    assert tally.count() == 1
    topic.connect(site, "--allow-id", "NULL")
    tally.reaches(2)


def test_a_round_of_the_first_format_gives_the_rows_that_it_gave_then(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.write([b"0,1,1", LINK % 2], partition=0)
    leave_a_round_unsent(topic, cluster, [])
    *_, unsent = topic.read(".progress")
    del unsent["format"], unsent["applied"]
    topic.delete(".progress")
    topic.write([json.dumps(unsent | {"after": None}).encode()], ".progress", partition=0)
    assert put(cluster, f"kafka-{topic.name}", 0, "0,1,1") == 200

    topic.write([LINK % 3], partition=0)
    topic.connect(cluster)
    tally.reaches(2)
    assert [cluster.client().ring(it).id for it in (1, 2, 3)] == [0, 2, 0]
    assert [it["offset"] for it in topic.read(".rejected")] == [1, 2]


def test_a_round_of_format_4_still_rejects_a_zone_without_a_colon(
    start_cluster: Callable[..., Cluster], topic: Topic
) -> None:
    tally = Tally(cluster := start_cluster(nodes=1))
    topic.assurances += ["--input", "sightings"]
    rows = [b"0,1,2099-01-01T00:00:00+01:00", b"0,2,2099-01-01T00:00:00+0100"]
    leave_a_round_unsent(topic, cluster, rows)
    *_, unsent = topic.read(".progress")
    topic.delete(".progress")
    topic.write([json.dumps(unsent | {"after": None, "format": 4}).encode()], ".progress", partition=0)

    topic.write(rows, partition=0)
    topic.connect(cluster)
    tally.reaches(3)
    assert [it["offset"] for it in topic.read(".rejected")] == [1, 2]


def test_a_burst_of_malformed_records_is_reported_in_a_few_writes(start_cluster, topic):
    topic.write([None] * 5000, key=b"5,6", partition=0)
    topic.write(star(1, 1), partition=0)
    topic.connect(cluster := start_cluster(), SET_ASIDE)
    Tally(cluster).reaches(1)

    assert [it["offset"] for it in topic.read(".rejected")] == list(range(5000))
    log, writes = memoryview(topic.segment(".rejected").read_bytes()), 0
    while log:
        log, writes = log[12 + int.from_bytes(log[8:12]) :], writes + 1
    assert writes < 10


def test_a_burst_of_malformed_records_holds_up_a_valid_one_for_only_seconds(start_cluster, topic):
    tally = Tally(cluster := start_cluster())
    topic.write([None] * 30_000, key=b"5,6")
    topic.write(star(1, 1))
    began = time.monotonic()
    topic.connect(cluster, SET_ASIDE, stderr=subprocess.DEVNULL)
    tally.reaches(1)
    # A write for each took 94 s.
    assert time.monotonic() - began < 20


def test_an_event_is_read_though_a_field_that_is_not_was_cut_within_a_character(start_cluster, topic):
    tally = Tally(cluster := start_cluster(nodes=1, more_flags=TEXT))
    topic.write([b'{"customer": 1, "card": "c", "memo": "\xf0\x9f"}'], partition=0)
    topic.connect(cluster, "--link", "customer:customer=card:card")
    tally.reaches(1)
