"""The Python client applies a batch once, when what lies between it and real nodes loses or repeats it."""

import http.client
import threading
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tidewater

ROWS = [(1, 2, 1), (3, 4, 1)]


@contextmanager
def balancer(cluster, on_put):
    """Passes requests on to node 0. `on_put` is given that to do, and returns a reply or none."""

    class Handler(BaseHTTPRequestHandler):
        def forward(self):
            with closing(http.client.HTTPConnection(cluster.addresses[0])) as node:
                node.request(self.command, self.path, self.body, dict(self.headers))
                return (reply := node.getresponse()).status, reply.read()

        def do_GET(self):
            self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
            if reply := on_put(self.forward) if self.command == "PUT" else self.forward():
                self.send_response_only(reply[0])
                self.send_header("content-length", str(len(reply[1])))
                # As any node says that has steady input from others.
                self.send_header("tidewater-busy", "true")
                self.end_headers()
                self.wfile.write(reply[1])

        do_PUT = do_GET

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def close_and_count(cluster):
    client = cluster.client()
    client.close(epoch := client.status()["open_epoch"])
    return client.wait_for(epoch).changes


@pytest.mark.parametrize("arrives", [True, False])
def test_a_batch_without_a_reply_is_unknown_through_an_outage_and_then_counts_once(start_cluster, arrives):
    cluster, rows = start_cluster(), iter(ROWS)

    def lose_the_reply(forward):
        while arrives and forward()[0] != 200:
            pass

    with balancer(cluster, lose_the_reply) as address, pytest.raises(tidewater.Unknown) as first:
        (client := tidewater.Client(address, stall_timeout=2)).send(rows, batch_id=("import", 0))
    with pytest.raises(tidewater.Unknown):
        client.send(rows, batch_id=first.value.batch_id)
    assert cluster.client().send(rows, batch_id=first.value.batch_id) == 0
    assert close_and_count(cluster) == len(ROWS)


def test_a_batch_that_is_repeated_once_its_id_is_forgotten_counts_once(start_cluster):
    cluster, counted, is_first = start_cluster(keep="0s"), [], threading.Lock()

    def repeat_late(forward):
        if is_first.acquire(blocking=False):
            while (reply := forward())[0] != 410:
                counted.extend(close_and_count(cluster) for _ in range(50))
            return reply
        return forward()

    with balancer(cluster, repeat_late) as address, pytest.raises(tidewater.Unknown):
        tidewater.Client(address).send(ROWS)
    assert sum(counted) + close_and_count(cluster) == len(ROWS)


def test_a_batch_whose_connection_dies_is_sent_again_and_counts_once(start_cluster):
    cluster, is_first, test_is_over = start_cluster(), threading.Lock(), threading.Event()

    def fall_silent_once(forward):
        reply = forward()
        if is_first.acquire(blocking=False):
            test_is_over.wait()
            return None
        return reply

    with balancer(cluster, fall_silent_once) as address:
        try:
            assert tidewater.Client(address, stall_timeout=20).send(ROWS) == 0
        finally:
            test_is_over.set()
    assert close_and_count(cluster) == len(ROWS)
