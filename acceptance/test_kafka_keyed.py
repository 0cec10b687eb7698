"""A table's rows are kept under their keys. The crate's own tests try them in every order."""

import json
import random
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from backup_sites import Site, result_of
from broker import Topic
from cluster import eventually
from connector import SET_ASIDE, Tally, expire, leave_a_round_unsent, refusal, wait_for_round, why_it_stops
from registry import Registry, record
from test_kafka_avro import avro

Sites = Callable[..., Site]
Row = dict[str, object]
SET_UP = "--debezium-set-up"
YEAR_2100 = "2100-01-01T00:00:00Z"


def event(op: str, place: int, key: int, after: Row | None = None, **source: object) -> tuple[bytes, bytes]:
    """It has no old row, which is PostgreSQL's default."""
    source = {"connector": "postgresql", "lsn": place, "ts_ms": place} | source
    return json.dumps({"op": op, "before": None, "after": after, "source": source}).encode(), b'{"id":%d}' % key


def link(to: int | None, **more: object) -> Row:
    return {"from": 0, "to": to, **more}


def linked(site: Site) -> dict[int, int]:
    """For each account that is linked to account 0, how many keys hold that link."""
    return {int(it["to"]): it.get("keys", 0) for it in site.client().get("/v1/accounts/0/links")["links"]}


def after_writing(topic: Topic, tally: Tally, keyed: tuple[bytes | None, bytes]) -> dict[int, int]:
    before = tally.changes
    topic.write([keyed], partition=0)
    eventually(lambda: tally.count() > before)
    return linked(tally.cluster)


def after_a_snapshot(topic: Topic, tally: Tally, last_row: tuple[bytes, bytes]) -> dict[int, int]:
    """Its floor follows in a batch of its own, once the other partitions have stayed quiet."""
    before = tally.changes
    topic.write([last_row], partition=0)
    tally.reaches(before + 2)
    return linked(tally.cluster)


def test_no_repeat_brings_back_a_link_and_a_restored_cluster_gets_the_same_rows(
    sites: Sites, folder: Path, topic: Topic
) -> None:
    tally = Tally(old := sites(nodes=1))
    tally.count()
    old.back_up(folder.as_uri())
    changes = [event("c", 30, 2, link(2)), event("u", 20, 1, link(3), ts_ms=31), event("d", 40, 2)]
    topic.assurances.append(SET_UP)
    leave_a_round_unsent(topic, old, [event("r", 25, 1, link(1), snapshot="last"), *changes, (None, b'{"id":2}')])
    topic.connect(old)
    tally.reaches(5)
    for end, change in enumerate(changes, 7):
        topic.disconnect()
        topic.connect(old)
        topic.write([change], partition=0)
        wait_for_round(topic, start=end, end=end)
        assert (tally.count(), linked(old)) == (5, {3: 1})

    topic.disconnect()
    result_of((new := sites(nodes=1, empty=True)).begin_restore(folder.as_uri()))
    topic.connect(new)
    Tally(new).reaches(5)
    wait_for_round(topic, start=9, end=9)
    assert linked(new) == {3: 1}
    assert "kept under their keys" in refusal(topic, new, "--no-keys")


def test_the_links_follow_a_table_whose_snapshot_expired_through_another_and_a_truncation(
    sites: Sites, topic: Topic
) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.write([event("r", 1, 1, link(1), snapshot="last")], partition=0)
    expire(topic, 1)
    topic.connect(site, SET_UP)
    assert after_writing(topic, tally, event("d", 2, 1)) == {}
    assert after_writing(topic, tally, event("c", 3, 2, link(1))) == {1: 1}
    assert after_writing(topic, tally, event("r", 4, 3, link(3), snapshot="first")) == {1: 1, 3: 1}
    assert after_a_snapshot(topic, tally, event("r", 4, 4, link(3), snapshot="last")) == {3: 2}
    assert after_writing(topic, tally, event("u", 5, 4, link(None))) == {3: 1}
    assert after_writing(topic, tally, (event("t", 6, 0)[0], b"")) == {}
    assert topic.read(".rejected") == []


def test_a_new_primary_key_stops_the_connector_and_a_snapshot_removes_the_old_keys(sites: Sites, topic: Topic) -> None:
    tally, key = Tally(site := sites(nodes=1)), b'{"tenant":1,"id":1}'
    topic.connect(site, SET_UP)
    assert after_writing(topic, tally, event("c", 1, 1, link(1))) == {1: 1}
    topic.disconnect()
    topic.write([(event("u", 2, 1, link(2))[0], key)], partition=0)
    assert "--new-key tenant,id" in refusal(topic, site, SET_UP)
    topic.connect(site, SET_UP, "--new-key", "tenant,id")
    tally.reaches(2)
    assert after_a_snapshot(topic, tally, (event("r", 3, 1, link(2), snapshot="last")[0], key)) == {2: 1}


def test_an_update_moves_or_ends_a_sighting(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site, SET_UP, "--input", "sightings")
    assert after_writing(topic, tally, event("c", 1, 1, link(1, until=YEAR_2100))) == {1: 1}
    assert after_writing(topic, tally, event("u", 2, 1, link(2, until="infinity"))) == {2: 1}
    assert after_writing(topic, tally, event("u", 3, 1, link(2, until="2001-01-01T00:00:00Z"))) == {}


def test_an_old_row_of_sql_server_that_lacks_a_column_does_not_count_twice(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites("--ids", "text", nodes=1))
    topic.connect(site, SET_UP, "--no-base64")
    for place, (op, linked_to) in enumerate([("c", {1: 1}), ("u", {1: 1}), ("d", {})]):
        source = dict.fromkeys(["change_lsn", "commit_lsn"], f"00000027:00000758:{place:04x}")
        value = {"op": op, "before": link(None), "after": link(1), "source": source | {"connector": "sqlserver"}}
        assert after_writing(topic, tally, (json.dumps(value).encode(), b'{"id":1}')) == linked_to


def test_flattened_events_are_kept_under_their_keys_if_they_never_repeat(sites: Sites, topic: Topic) -> None:
    tally, key = Tally(site := sites(nodes=1)), b'{"id":5}'
    topic.write([(json.dumps(link(1, id=5, __lsn=7)).encode(), key)], partition=0)
    assert "--never-repeats" in refusal(topic, site, SET_UP, SET_ASIDE)
    topic.connect(site, SET_UP, "--never-repeats")
    tally.reaches(1)
    assert linked(site) == {1: 1}
    assert after_writing(topic, tally, (json.dumps(link(2, id=5)).encode(), key)) == {2: 1}
    assert after_writing(topic, tally, (None, key)) == {}


def test_a_key_in_avro_stays_the_same_when_its_schema_gets_a_new_id(sites: Sites, topic: Topic) -> None:
    row = record("Row", **{"from": "long"}, to="long")
    schema = record("Envelope", after=["null", row], source=record("Source", lsn="long"), op="string")
    tally = Tally(site := sites(nodes=1))
    keys = record("Key", id="long"), record("Key2", id="long"), record("Key", tenant="long", id="long")
    schemas = {f"/schemas/ids/{at}": {"schema": json.dumps(it)} for at, it in enumerate([schema, *keys], 1)}
    topic.connect(site, *(flags := [SET_UP, "--schema-registry", Registry(schemas).url]))
    assert after_writing(topic, tally, (avro(1, 1, 0, 5, 10, b"c"), avro(2, 0))) == {5: 1}
    assert after_writing(topic, tally, (avro(1, 1, 0, 6, 11, b"c"), avro(2, 1))) == {5: 1, 6: 1}
    assert after_writing(topic, tally, (avro(1, 0, 12, b"d"), avro(3, 0))) == {6: 1}
    repeats = [(avro(1, 1, 0, 5, 10, b"c"), avro(3, 0)), (avro(1, 0, 12, b"d"), avro(3, 0))]
    for end, repeat in enumerate(repeats, 4):
        topic.write([repeat], partition=0)
        wait_for_round(topic, start=end, end=end)
        assert (tally.count(), linked(tally.cluster)) == (3, {6: 1})
    topic.disconnect()
    topic.write([(avro(1, 1, 0, 7, 13, b"u"), avro(4, 0, 1))], partition=0)
    assert "--new-key tenant,id" in refusal(topic, site, *flags)


def test_a_snapshot_that_cannot_remove_what_it_lacks_stops_the_connector(sites: Sites, topic: Topic) -> None:
    def read_at(time: int, keyed: tuple[bytes, bytes]) -> tuple[bytes, bytes]:
        return json.dumps(json.loads(keyed[0]) | {"ts_ms": time}).encode(), keyed[1]

    tally = Tally(site := sites(nodes=1))
    topic.write([read_at(1, event("c", 1, 3, link(3))), read_at(6, event("c", 6, 2, link(2)))], partition=1)
    topic.connect(site, SET_UP)
    tally.reaches(2)
    topic.disconnect()
    topic.write([read_at(5, event("r", 5, 1, link(1), snapshot="last"))], partition=0)
    assert "--set-aside-before 0:1, which applies its rows, and take another" in refusal(topic, site, SET_UP)
    topic.connect(site, SET_UP, "--set-aside-before", "0:1")
    tally.reaches(3)
    topic.write([read_at(7, event("r", 7, 1, link(1), snapshot="last"))], partition=0)
    tally.reaches(4)
    # Nothing has counted its rows, so the other partition must get past it.
    topic.write([read_at(8, event("c", 8, 4, link(4)))], partition=1)
    tally.reaches(6)
    assert linked(site) == {1: 1, 4: 1}


def test_a_producer_may_write_keyed_rows_itself(sites: Sites, topic: Topic) -> None:
    tally, row = Tally(site := sites(nodes=1)), {"source": "cards", "key": "a", "until": None}
    topic.connect(site, "--input", "keyed_links")
    for version, op, to, links in (1, "link", 1, {1: 1}), (3, "delete", None, {}), (2, "link", 2, {}):
        value = json.dumps(row | link(to, version=version, op=op)).encode()
        assert after_writing(topic, tally, (value, b"a")) == links


@pytest.mark.parametrize(
    ("row", "word", "links"),
    [
        (link(1, deleted_at="2025-06-01T00:00:00Z"), ["--soft-deletes", "deleted_at"], {}),
        (link(-2), ["--unsigned-ids"], {2**64 - 2: 1}),
        (link(1, delta=1), ["--no-keys"], {1: 0}),
    ],
    ids=["deleted", "wrapped", "signed"],
)
def test_a_row_that_needs_a_word_is_applied_once_that_is_given(
    sites: Sites, topic: Topic, row: Row, word: list[str], links: dict[int, int]
) -> None:
    topic.write([event("c", 1, 1, row)], partition=0)
    assert SET_UP in refusal(topic, site := sites(nodes=1), SET_ASIDE)
    assert word[0] in refusal(topic, site, SET_UP)
    topic.connect(site, SET_UP, *word)
    Tally(site).reaches(1)
    assert linked(site) == links


def test_debeziums_settings_are_read_from_kafka_connect_at_the_start_and_later(sites: Sites, topic: Topic) -> None:
    tally, config = Tally(site := sites(nodes=1)), {"connector.class": "io.debezium.connector.mysql.MySqlConnector"}
    flags = [SET_UP, "--kafka-connect", Registry({"/connectors/shop/config": config}).url + "/connectors/shop"]
    topic.write([event("c", 1, 1, link(1))], partition=0)
    assert "skipped.operations=none" in refusal(topic, site, *flags)
    config |= {"skipped.operations": "none", "value.converter": "org.apache.kafka.connect.json.JsonConverter"}
    assert "replace.null.with.default=false" in refusal(topic, site, *flags)
    assert tally.count() == 0
    config["value.converter.replace.null.with.default"] = "false"
    config |= {"notification.enabled.channels": "sink", "notification.sink.topic.name": "debezium-notifications"}
    connector = topic.connect(site, *flags, stderr=subprocess.PIPE, text=True)
    tally.reaches(1)
    config["skipped.operations"] = "t"
    assert "take a whole snapshot" in why_it_stops(connector)


def test_a_negative_id_from_mysql_needs_a_word_though_ids_are_text(sites: Sites, topic: Topic) -> None:
    topic.write([event("c", 1, 1, link(-2), connector="mysql")], partition=0)
    assert "--unsigned-ids" in refusal(topic, site := sites("--ids", "text", nodes=1), SET_UP)
    topic.connect(site, SET_UP, "--signed-ids")
    Tally(site).reaches(1)
    assert linked(site) == {-2: 1}


def test_a_connector_that_has_sent_signed_rows_goes_on_with_them_only_if_told(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site, SET_UP, "--no-keys")
    assert after_writing(topic, tally, event("c", 1, 1, link(1))) == {1: 0}
    topic.disconnect()
    assert "give --no-keys" in refusal(topic, site, SET_UP)
    topic.connect(site, SET_UP, "--no-keys")
    value = {"op": "u", "before": link(1), "after": link(2), "source": {"connector": "mysql", "pos": 2}}
    assert after_writing(topic, tally, (json.dumps(value).encode(), b'{"id":1}')) == {2: 0}

    topic.disconnect()
    topic.delete(".progress")
    said = refusal(topic, site, SET_UP)
    assert "has no record of them" in said and "was ever applied" not in said


def test_a_snapshot_of_a_standby_needs_a_word_and_later_changes_replace_its_older_rows(
    sites: Sites, topic: Topic
) -> None:
    def read_at(at: int, keyed: tuple[bytes, bytes]) -> tuple[bytes, bytes]:
        return json.dumps(json.loads(keyed[0]) | {"ts_ms": at}).encode(), keyed[1]

    tally, update = Tally(site := sites(nodes=1)), event("u", 20, 1, link(2))
    topic.connect(site, SET_UP)
    after_writing(topic, tally, read_at(20, update))
    topic.disconnect()
    older = event("r", 10, 1, link(1), snapshot="true", ts_ms=50, txId=None)
    topic.write([read_at(50, older), read_at(60, update), read_at(7000, event("c", 7000, 3, link(3)))], partition=0)
    assert "read a PostgreSQL standby" in refusal(topic, site, SET_UP)
    assert (tally.count(), set(linked(site))) == (1, {2})
    topic.connect(site, SET_UP, "--set-aside-before", "0:2")
    eventually(lambda: tally.count() and 3 in linked(site))
    assert set(linked(site)) == {2, 3}


def test_no_batch_ends_among_the_changes_that_a_blocking_snapshot_has_overtaken(sites: Sites, topic: Topic) -> None:
    # Row 0 goes through ten accounts before each snapshot reads it. Those changes outgrow an ordinary round.
    records, ends_with_older_row, note = (
        list[tuple[bytes, bytes]](),
        set[int](),
        random.Random(1).randbytes(100_000).hex(),
    )
    for place in range(10_000, 40_000, 10_000):
        for key, part in enumerate(["first", "true", "last"]):
            row = link(place + 10 + key, note=note)
            records.append(event("r", place, key, row, snapshot=part, ts_ms=place + 100))
        ends_with_older_row |= {len(records) + it for it in range(1, 10)}
        records += [event("u", place + it, 0, link(place + it, note=note)) for it in [*range(1, 11), 5000]]
    for at, it in enumerate(records, int(time.time() * 1000) - len(records)):
        topic.write([it], partition=0, timestamp_ms=at)
    tally = Tally(site := sites(nodes=1))
    topic.connect(site, SET_UP)
    eventually(lambda: tally.count() and 35_000 in linked(site))
    ends = {it["spans"][0]["end"] for it in topic.read(".progress")}
    assert len(ends) > 2 and not ends & ends_with_older_row
