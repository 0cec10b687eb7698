"""A Python client that reaches another process, by `fork` or by pickling, shares nothing with its original."""

import multiprocessing
import threading
from contextlib import ExitStack

import pytest
import tidewater

FORK = multiprocessing.get_context("fork")


def in_children(count, work):
    """What `work(index)` returns in each of so many forked children, which run at once."""
    results = FORK.Queue()
    for index in range(count):
        FORK.Process(target=lambda it: results.put((it, work(it))), args=[index], daemon=True).start()
    return [result for _, result in sorted(results.get(timeout=60) for _ in range(count))]


def test_every_batch_that_forked_children_send_counts_once(start_cluster):
    client = start_cluster().client()
    client.send([(1, 2, 1)])
    ids = in_children(4, lambda _: [client.send([(1, 2, 1)]).batch_id for _ in range(10)])
    client.close(client.send([(1, 2, 1)]))
    assert len(set().union(*ids)) == 40
    assert client.wait_for(0).changes == 42


@pytest.mark.parametrize("secure", [False, True])
def test_forked_children_get_the_rings_that_they_ask_for(start_cluster, secure):
    client, firsts = start_cluster(secure=secure).client(), range(0, 400, 2)
    client.close(client.send((first, first + 1, 1) for first in firsts))
    client.wait_for(0)

    def look_up(child):
        return [client.ring(first + 1, 0).id for first in firsts[child::4]]

    expected = [list(firsts[child::4]) for child in range(4)]
    assert look_up(0) == expected[0]
    assert in_children(4, look_up) == expected
    assert look_up(0) == expected[0]


def test_parent_and_child_each_hear_the_whole_of_a_subscription(start_cluster):
    cluster = start_cluster()
    stream = cluster.client().announcements(0)

    def hear(epochs):
        return [cluster.client().close(epoch) or next(stream).epoch for epoch in epochs]

    assert hear([0]) == [0]
    connection = stream.gi_frame.f_locals["response"]
    in_child = in_children(1, lambda _: (hear([1, 2]), stream.gi_frame.f_locals["response"] is connection))
    assert in_child == [([1, 2], False)]
    assert hear([1, 2, 3]) == [1, 2, 3]


def test_a_child_does_not_wait_for_its_parents_threads(start_cluster):
    client, holding, done = start_cluster().client(), threading.Event(), threading.Event()
    window = client._nodes._window
    window.refused(0.0)

    def hold_every_lock(_):
        with ExitStack() as stack, window._lock:
            for lock in [client._doubts._lock, client._history._lock, client._nodes._membership_lock]:
                stack.enter_context(lock.get())
            holding.set()
            done.wait()

    threading.Thread(target=window.run, args=[None, hold_every_lock], daemon=True).start()
    assert holding.wait(60)
    assert in_children(1, lambda _: client.close(client.send([(1, 2, 1)])) or client.wait_for(0).changes) == [1]
    done.set()


def test_a_client_can_be_given_to_spawned_processes_and_holds_them_to_its_cluster(start_cluster):
    old = start_cluster()
    client = old.client()
    client.send([(1, 2, 1)])
    with multiprocessing.get_context("spawn").Pool(2) as pool:
        receipts = pool.map_async(client.send, [[(1, 2, 1)]] * 8, 1).get(60)
        assert len({receipt.batch_id for receipt in receipts}) == 8
        client.close(0)
        assert client.wait_for(0).changes == 9
        old.stop()
        start_cluster(port=old.port)
        with pytest.raises(tidewater.ClusterChanged):
            pool.apply_async(client.status).get(60)
