"""The known issues that one small node shows at once. Each test is expected to fail, and only in its own way."""

import json
from collections.abc import Callable

import pytest
from backup_sites import Site
from broker import Topic
from connector import Tally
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
    topic.write([json.dumps({"id": 5, "from": 0, "to": to, "delta": 1}).encode() for to in [1, 2]], partition=0)
    topic.connect(site)
    tally.reaches(2)
    check(sums(site), right={2: 1}, known={1: 1, 2: 1})


def test_known_bug_a_truncation_that_debezium_skips_leaves_every_link(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    # The table is truncated between the two inserts.
    for to in 1, 2:
        event = {"op": "c", "after": {"from": 0, "to": to}, "source": {"connector": "postgresql", "lsn": to}}
        topic.write([json.dumps(event).encode()], partition=0, key=b'{"to":%d}' % to)
    topic.connect(site, "--debezium-set-up")
    tally.reaches(2)
    check(set(sums(site)), right={2}, known={1, 2})
