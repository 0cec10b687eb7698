"""The Python client against scripted nodes that are overloaded, but well."""

import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tidewater
from tidewater._window import Window

LARGE = [(account, account + 1, 1) for account in range(20_000)]
STALL_TIMEOUT = 2


@pytest.fixture
def send_to_nodes():
    """Sends a batch to two nodes that answer by `status_of(path)`, and counts its uploads."""
    servers, uploads = [], []

    def send(status_of, is_busy=True, stall_timeout=STALL_TIMEOUT):
        class Node(BaseHTTPRequestHandler):
            def do_PUT(self):
                uploads.append(self.rfile.read(int(self.headers["content-length"])))
                self.do_GET()

            def do_GET(self):
                status = 200 if self.path == "/servingz" else status_of(self.path)
                self.send_response(status)
                if is_busy:
                    self.send_header("tidewater-busy", "true")
                self.end_headers()
                self.wfile.write(b'{"epoch": 4}' if status == 200 else b'{"outcome": "refused"}')

        servers.extend(ThreadingHTTPServer(("127.0.0.1", 0), Node) for _ in range(2))
        for server in servers:
            threading.Thread(target=server.serve_forever).start()
        addresses = [f"127.0.0.1:{server.server_port}" for server in servers]
        client = tidewater.Client(addresses, stall_timeout=stall_timeout)
        assert client.send(LARGE, batch_id=("p", 0)) == 4
        return len(uploads)

    yield send
    for server in servers:
        server.shutdown()


def test_a_batch_that_a_node_is_working_on_is_waited_for_and_sent_once(send_to_nodes):
    assert send_to_nodes(lambda _: time.sleep(2 * STALL_TIMEOUT) or 200) == 1


def test_refusals_by_a_busy_cluster_are_no_stall_and_cost_one_upload(send_to_nodes):
    opens_at = time.monotonic() + 2 * STALL_TIMEOUT
    assert send_to_nodes(lambda _: 429 if time.monotonic() < opens_at else 200) == 2


def test_a_cluster_that_is_full_is_given_up_on(send_to_nodes):
    with pytest.raises(tidewater.Refused):
        send_to_nodes(lambda _: 429, is_busy=False)


@pytest.mark.timeout(90)
def test_a_batch_on_a_dead_connection_is_sent_again_though_its_node_is_busy(send_to_nodes):
    first, test_is_over = threading.Lock(), threading.Event()

    def lose_the_first(_):
        if first.acquire(blocking=False):
            test_is_over.wait()
        return 200

    try:
        assert send_to_nodes(lose_the_first, stall_timeout=20) == 2
    finally:
        test_is_over.set()


def test_a_batch_that_is_refused_for_being_ahead_does_not_hold_up_an_earlier_epochs():
    window = Window()

    def send_ahead(ahead):
        window.refused(0.0)
        assert window.run(7, lambda earlier: window.wait(earlier, 0) and not window.wait(ahead, 0))
        return window.wait(ahead, 0)

    assert window.run(8, send_ahead)
