"""The Python client, as installed by pip, against real nodes."""

import re
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.request import urlopen

import pandas
import polars
import pyarrow
import pytest
import tidewater
from cluster import eventually
from relay import Relay

LARGEST = 2**64 - 1


def test_rows_and_every_kind_of_table_arrive(start_cluster):
    client = start_cluster().client()

    def link(a):
        return {"note": ["left out"], "delta": [1], "from": [a], "to": [a + 1]}

    client.send([(1, 2, 1), (LARGEST, 1, 1)])
    client.send([{"to": 3, "from": 2, "delta": 1}])
    client.send(pandas.DataFrame(link(3), index=[17]))
    client.send(polars.DataFrame(link(4)))
    client.send(pyarrow.table(link(5)))
    client.send(polars.DataFrame({"from": ["6"], "to": ["7"], "delta": [1]}))
    client.close(0)

    assert client.wait_for(0).changes == 7
    ring = client.ring(LARGEST)
    assert ring == tidewater.Ring(id=1, size=8, epoch=0)
    assert sorted(client.members(ring)) == [1, 2, 3, 4, 5, 6, 7, LARGEST]
    assert {"kind": "move", "subject": "7", "ring": "1"} in client.changes(0)


def test_members_come_from_one_epoch_over_many_pages(start_cluster):
    client = start_cluster().client()
    client.close(client.send((0, account, 1) for account in range(1, 25_000)))
    client.close(client.send((0, account, -1) for account in range(1, 25_000)))
    client.wait_for(1)
    assert sorted(client.members(client.ring(5, epoch=0))) == list(range(25_000))


def test_refused_and_unknown_are_told_apart(start_cluster):
    cluster = start_cluster()
    client = cluster.client()
    with pytest.raises(tidewater.Refused, match="delta"):
        client.send([(1, 2, 3)])
    client.close(0)
    with pytest.raises(tidewater.Refused):
        client.send([(1, 2, 1)], epoch=0)
    with pytest.raises(tidewater.Unavailable, match="epoch 1|in time"):
        client.wait_for(1, timeout=0.5)

    hasty = cluster.client(stall_timeout=3)
    hasty.send([])
    for node in range(3):
        cluster.pause(node)
    with pytest.raises(tidewater.Unknown) as unknown:
        hasty.send([(1, 2, 1)])
    # A client that cannot begin its session has sent nothing.
    with pytest.raises(tidewater.Refused):
        cluster.client(stall_timeout=1).send([(3, 4, 1)])
    for node in range(3):
        cluster.kill(node)
        cluster.start(node)
    for _ in range(2):
        assert client.send([(1, 2, 1)], batch_id=unknown.value.batch_id) == 1
    client.close(1)
    assert client.wait_for(1).changes == 1


def test_clients_use_up_no_names_and_outlive_their_sessions(start_cluster):
    cluster = start_cluster(keep="0s")
    client = cluster.client()
    client.send([(1, 2, 1)], batch_id=("lasting", 0))
    for sender in [client] + [cluster.client() for _ in range(5)]:
        sender.send([(1, 2, 1)])
    # However long the closes take, it is their number that must be noticed.
    client._sessions["links"].may_have_ended = lambda: False
    for epoch in range(310):
        client.close(epoch)
    client.close(client.send([(3, 4, 1)]))
    assert client.wait_for(310).changes == 1
    with urlopen(f"http://{cluster.addresses[0]}/metrics") as metrics:
        assert b"\ntidewater_producer_names 1\n" in metrics.read()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_every_batch_counts_once_when_the_node_in_use_fails(start_cluster, fault):
    cluster = start_cluster(epoch_every="200ms")
    client, epochs = cluster.client(), []
    announcements = cluster.client().announcements(0)
    heard = [next(announcements)]

    with ThreadPoolExecutor(4) as pool:
        sending = pool.map(lambda a: epochs.append(client.send([(0, a, 1)])), range(1, 301))
        eventually(lambda: len(epochs) >= 20)
        getattr(cluster, fault)(0)
        list(sending)
    while heard[-1].epoch < max(epochs):
        heard.append(next(announcements))

    assert [it.epoch for it in heard] == list(range(max(epochs) + 1))
    assert [it.changes for it in heard] == [epochs.count(it.epoch) for it in heard]
    assert client.ring(0).size == 301


def test_a_silent_half_of_the_list_is_not_tried_one_by_one(start_cluster):
    living = start_cluster().addresses * 22
    with socket.create_server(("127.0.0.1", 0), backlog=128) as silent:
        lost = [f"127.0.0.1:{silent.getsockname()[1]}"] * 63
        # Far too little to wait for each of them.
        assert tidewater.Client(lost + living, stall_timeout=30, quiet=1).send([(1, 2, 1)]) == 0


def test_a_new_cluster_at_the_same_addresses_is_refused(start_cluster):
    old = start_cluster()
    client = old.client()
    client.status()
    old.stop()
    start_cluster(port=old.port)
    with pytest.raises(tidewater.ClusterChanged):
        client.status()


def test_a_subscriber_is_told_of_a_new_cluster_that_has_yet_to_reach_its_epoch(start_cluster):
    old = start_cluster()
    client = old.client(stall_timeout=5)
    client.close(0)
    client.wait_for(0)
    old.stop()
    start_cluster(port=old.port)
    with pytest.raises(tidewater.ClusterChanged):
        next(client.announcements(1))


def test_a_cluster_restored_from_a_copy_is_refused(start_cluster):
    cluster = start_cluster()
    cluster.copy_disks()
    client, stream = cluster.client(), cluster.client().announcements(0)
    client.close(client.send([(1, 2, 1)]))
    lost = client.wait_for(0)
    assert next(stream).chain == lost.chain

    cluster.restore_disks()
    with pytest.raises(tidewater.HistoryChanged):
        next(cluster.client(stall_timeout=1).announcements(1, after=lost.chain))
    for epoch in range(3):
        client.close(epoch)
    with pytest.raises(tidewater.HistoryChanged):
        next(stream)
    for epoch in range(3):
        with pytest.raises(tidewater.HistoryChanged):
            client.wait_for(epoch)
    assert cluster.client().wait_for(0).changes == 0


def test_credentials_are_needed_and_work(start_cluster):
    cluster = start_cluster(secure=True)
    with pytest.raises(tidewater.Rejected, match="401"):
        cluster.client(token=None).status()
    with pytest.raises(ValueError, match="only over TLS"):
        cluster.client(ca=None)
    with pytest.raises(tidewater.Refused, match="403"):
        cluster.client("read").send([(1, 2, 1)])
    cluster.client().close(cluster.client().send([(1, 2, 1)]))
    assert cluster.client("read").wait_for(0).changes == 1


def test_the_example_freezes_exactly_the_final_ring(start_cluster):
    addresses = ",".join(start_cluster(epoch_every="200ms").addresses)
    example = Path(__file__).parent.parent / "python/examples/freeze.py"
    output = subprocess.check_output([sys.executable, example, addresses], text=True)
    assert output.splitlines() == ["freezing 1000", "freezing 1001", "freezing 1002"]


def test_a_large_ring_is_listed_in_the_largest_pages(start_cluster):
    """Each page is a pass over the ring, and all must be read before their epoch is gone."""
    cluster = start_cluster()
    client = cluster.client()
    client.close(epoch := client.send([(0, to, 1) for to in range(1, 25_000)]))
    client.wait_for(epoch)
    with Relay(cluster.addresses[0]) as relay:
        client = tidewater.Client(relay.address)
        assert list(client.members(client.ring(0, epoch))) == list(range(25_000))
    assert len(set(re.findall(rb"/members\S*", b"".join(relay.sent)))) == 3
