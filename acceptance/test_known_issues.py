"""The known issues that one small node shows at once. Each test is expected to fail, and only in its own way.

In most, another history gives the very same input, and the `known` result is right for that one. Each test names it.
"""

import json
import re
from collections.abc import Callable
from pathlib import Path

import pytest
from backup_sites import Site, result_of
from broker import Topic
from cluster import eventually
from connector import Tally
from loader import Loader
from test_kafka_keyed import after_a_snapshot, after_writing, event, link
from test_kafka_unlinks import sums

Sites = Callable[..., Site]


class KnownBug(Exception):
    pass


pytestmark = pytest.mark.xfail(strict=True, raises=KnownBug)


def check(found: object, *, right: object, known: object) -> None:
    if found == known:
        raise KnownBug(f"{found} should be {right}")
    assert found == right


def test_known_bug_a_flattened_update_with_no_schema_or_key_keeps_its_old_link(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    # A producer of plain rows writes the same, to add both links.
    topic.write([json.dumps({"id": 5, "from": 0, "to": to, "delta": 1}).encode() for to in [1, 2]], partition=0)
    topic.connect(site)
    tally.reaches(2)
    check(sums(site), right={2: 1}, known={1: 1, 2: 1})


def test_known_bug_a_truncation_that_debezium_once_skipped_leaves_every_link(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    # The table is truncated between the two inserts, and Debezium's settings are put right before the connector starts.
    # A table that was never truncated gives the same.
    for to in 1, 2:
        event = {"op": "c", "after": {"from": 0, "to": to}, "source": {"connector": "postgresql", "lsn": to}}
        topic.write([json.dumps(event).encode()], partition=0, key=b'{"to":%d}' % to)
    topic.connect(site, "--debezium-set-up")
    tally.reaches(2)
    check(set(sums(site)), right={2}, known={1, 2})


def test_known_bug_the_rows_of_an_xa_transaction_that_is_rolled_back_stay_linked(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site, "--debezium-set-up")
    # Debezium writes the first row at `XA PREPARE`, and nothing for a rollback or a commit.
    after_writing(topic, tally, event("c", 1, 1, link(1), connector="mysql"))
    check(set(after_writing(topic, tally, event("c", 2, 2, link(2), connector="mysql"))), right={2}, known={1, 2})


def test_known_bug_a_key_that_mysql_spells_in_two_ways_keeps_its_old_link(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site, "--debezium-set-up")
    # Two rows with a `DOUBLE` key give the same, if the second's insert has expired.
    after_writing(topic, tally, (event("r", 1, 1, link(1), connector="mysql")[0], b'{"id":123457.0}'))
    update = event("u", 2, 1, link(2), connector="mysql")[0], b'{"id":123456.79}'
    check(set(after_writing(topic, tally, update)), right={2}, known={1, 2})


def test_known_bug_a_blocking_snapshot_whose_changes_are_slow_to_follow_shows_an_older_row(
    sites: Sites, topic: Topic
) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site, "--debezium-set-up")
    # The row was changed to 2 and then to 3 after Debezium had paused, and before it read the table. It then stalls.
    # The same comes if the row was 3, and its change to 2 was logged but not yet visible.
    after_writing(topic, tally, event("r", 10, 1, link(3), snapshot="last", ts_ms=50))
    check(set(after_writing(topic, tally, event("u", 20, 1, link(2)))), right={3}, known={2})


def test_known_bug_a_snapshot_that_shows_no_sign_of_a_standby_leaves_older_rows(sites: Sites, topic: Topic) -> None:
    def read_at(time: int, keyed: tuple[bytes, bytes]) -> tuple[bytes, bytes]:
        return json.dumps(json.loads(keyed[0]) | {"ts_ms": time}).encode(), keyed[1]

    # A primary gives the same if the row was set back unseen, and Debezium repeats the update after a crash.
    tally, update = Tally(site := sites(nodes=1)), event("u", 20, 1, link(2))
    topic.connect(site, "--debezium-set-up")
    after_writing(topic, tally, read_at(20, update))
    topic.write([read_at(50, event("r", 10, 1, link(1), snapshot="true", ts_ms=50)), read_at(60, update)], partition=0)
    topic.write([read_at(70, event("c", 70, 3, link(3)))], partition=0)
    eventually(lambda: tally.count() and 3 in sums(site))
    check(set(sums(site)), right={2, 3}, known={1, 3})


def test_known_bug_a_snapshot_removes_a_row_whose_commit_waits_for_a_standby(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site, "--debezium-set-up")
    # The insert is in the log, and not yet visible. A row that was deleted unseen gives the same.
    after_writing(topic, tally, event("c", 10, 1, link(1)))
    check(set(after_a_snapshot(topic, tally, event("r", 20, 2, link(2), snapshot="last"))), right={1, 2}, known={2})


def test_known_bug_a_cluster_that_trusts_the_order_takes_batches_that_are_resent_in_another(
    sites: Sites, folder: Path
) -> None:
    def send(site: Site, *inputs: str) -> set[int]:
        client = site.client()
        for name in inputs:
            epoch = client.send([(0, 1, 1) if name == "links" else (0, 1)], input=name, batch_id=(name, 0))
            client.close(epoch)
            client.wait_for(epoch)
        return set(sums(site))

    (old := sites(nodes=1)).pass_epochs(1)
    old.back_up(folder.as_uri())
    right = send(old, "links", "unlinks")
    result_of((new := sites(nodes=1, empty=True)).begin_restore(folder.as_uri()))
    # That is the right resending if the unlink came first.
    check(send(new.trust_order(), "unlinks", "links"), right=right, known={1})


def test_known_bug_a_move_changes_the_digest_of_an_id_that_has_collided(tmp_path: Path) -> None:
    first, second = ":c990f7f79cb4c22", ":c2b96592581a7c0"
    with (old := Loader(tmp_path / "old", ids="text")).client, (new := Loader(tmp_path, ids="text")).client:
        for rows in [(first, "a", 1)], [(second, "b", 1), (first, "a", -1)]:
            old.client.send(rows)
            digest = old.finish().digest
        assert old.run("export", "links", "--out", "../links.csv").returncode == 0
        new.load("links.csv")
        assert [set(it) for it in new.rows()] == [{second, "b", 1}]
        # So two clusters with two digests have one export.
        assert new.run("export", "links", "--out", "again.csv").returncode == 0
        assert (
            len({frozenset(re.split("[,\n]", (tmp_path / it).read_text())) for it in ("links.csv", "again.csv")}) == 1
        )
        check(new.finish().digest == digest, right=True, known=False)
