"""The Python client's lists, exports and snapshots, on real nodes."""

from datetime import datetime, timezone

import pandas
import polars
import pytest
import tidewater

TOP = 2**64 - 1


def rows(table):
    return [tuple(row.values()) for row in table.to_pylist()]


def announce(client, epoch, links=(), at=None):
    if links:
        client.send(links, epoch=epoch)
    client.close(epoch, at=at)
    return client.wait_for(epoch)


def test_a_read_token_gets_every_list_as_a_table_of_its_epoch(start_cluster):
    cluster = start_cluster(secure=True)
    writer, client, noon = cluster.client(), cluster.client("read"), datetime(2020, 1, 1, 12, tzinfo=timezone.utc)
    assert announce(writer, 0, [(1, 2, 1), (2, TOP, 1), (7, 9, 1), (4, 5, -1)], at=noon).closed_at == noon
    announce(writer, 1, [(100, far, 1) for far in range(101, 25_000)], at="now")

    found = client.lookup(pandas.Series([TOP, 5, 9] * 9000, dtype="uint64"), 0)
    assert rows(found) == [(TOP, 1, 3, 0, None), (5, 5, 1, 0, None), (9, 7, 2, 0, None)] * 9000
    assert found.schema.metadata == {b"epoch": b"0", b"closed_at": b"2020-01-01T12:00:00.000Z"}
    assert rows(client.lookup(polars.Series(["9"]))) == [(9, 7, 2, 0, None)]
    assert client.lookup([]).column_names == ["account", "ring", "size", "flagged", "muted"]
    with pytest.raises(tidewater.Rejected, match=r"accounts\[1\]"):
        client.lookup([1, 2.0])

    assert rows(client.rings(0)) == [(1, 3, 0), (7, 2, 0)]
    assert rows(client.rings(limit=2)) == [(100, 24_900, 0), (1, 3, 0)]
    assert rows(client.rings(min_size=4, max_size=9)) == []
    assert rows(client.hubs())[:2] == [(100, 24_899, True), (2, 2, True)]
    assert rows(client.links(100)) == [(100, far, 1, None, None) for far in range(101, 25_000)]
    assert rows(client.links(client.ring(TOP))) == [(1, 2, 1, None, None), (2, TOP, 1, None, None)]
    assert client.ring(TOP, 0).closed_at == noon
    assert (client.path(TOP, 1), client.path(1, 7)) == ([TOP, 2, 1], None)
    assert sorted(rows(client.export("rings", 0))) == [(2, 1), (9, 7), (TOP, 1)]
    assert sorted(rows(client.export("links", 0))) == [(1, 2, 1), (2, TOP, 1), (4, 5, -1), (7, 9, 1)]


def test_a_follower_that_falls_behind_goes_on_from_a_snapshot(start_cluster):
    client = start_cluster(keep="0s").client()
    # A snapshot would hold the feeds that follow it, so this follower has a copy already.
    updates = client.follow(after=(0, announce(client, 0, [(1, TOP, 1)]).chain))

    def take(updates):
        update = next(updates)
        return update.epoch, update.is_snapshot, rows(update.rows)

    announce(client, 1, [(7, 8, 1)])
    assert take(updates) == (1, False, [("move", 8, 7)])
    announce(client, 2, [(1, TOP, -1)])
    for epoch in range(3, 311):
        last = announce(client, epoch)
    assert take(updates) == (310, True, [(8, 7)])
    announce(client, 311)
    assert take(updates) == take(client.follow(after=(310, last.chain))) == (311, False, [])
    assert take(client.follow()) == (311, True, [(8, 7)])
