"""The Python client leaves a node within a second, if that is frozen or says that it is out of touch."""

import json
import threading
import time
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace

import pytest
import tidewater

FAULTS = ["frozen", "out of touch"]


@pytest.fixture
def nodes():
    """Two nodes, of which the first can be given a `fault`. Each announces an epoch every 0.3 s."""
    state, ended = SimpleNamespace(fault=None, delay=0.0, takers=[]), threading.Event()

    class Node(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def fault(self):
            return state.fault if self.server is servers[0] else None

        def do_PUT(self):
            self.rfile.read(int(self.headers["content-length"]))
            state.takers.append(servers.index(self.server))
            self.do_GET()

        def do_GET(self):
            is_probe = self.path == "/servingz"
            if self.fault() == "frozen" or (self.fault() and not is_probe):
                ended.wait()
            time.sleep(0 if is_probe else state.delay)
            with suppress(OSError):
                self.send_response(200)
                self.send_header("tidewater-cluster", "a")
                if self.fault():
                    self.send_header("tidewater-out-of-touch", "true")
                self.stream() if "announcements" in self.path else self.reply(b'{"epoch": 0, "open_epoch": 0}')

        def reply(self, body):
            self.send_header("content-length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def stream(self):
            self.send_header("transfer-encoding", "chunked")
            self.end_headers()
            epoch = int(self.path.split("from=")[1].split("&")[0])
            while not self.fault():
                fields = {"cluster": "a", "epoch": epoch, "digest": "", "chain": f"{epoch:016x}"}
                line = f"data:{json.dumps(fields | {'batches': 0, 'changes': 0, 'iterations': 0})}\n".encode()
                self.wfile.write(b"%x\r\n%s\r\n" % (len(line), line))
                epoch += 1
                if ended.wait(0.3):
                    break
            ended.wait()

    with ExitStack() as stack:
        servers = [ThreadingHTTPServer(("127.0.0.1", 0), Node) for _ in range(2)]
        for server in servers:
            threading.Thread(target=stack.enter_context(server).serve_forever).start()
            stack.callback(server.shutdown)
        stack.callback(ended.set)
        # Only the client's own measure of the usual can make it quick.
        state.client = tidewater.Client([f"127.0.0.1:{it.server_port}" for it in servers], quiet=10)
        yield state


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("call", ["batch", "question", "announcement"])
def test_a_silent_node_is_left_within_a_second(nodes, call, fault):
    announcements = nodes.client.announcements(0)
    calls = {
        "batch": lambda: nodes.client.send([(1, 2, 1)]),
        "question": nodes.client.status,
        "announcement": lambda: next(announcements),
    }
    for _ in range(3):
        calls[call]()
    nodes.fault, began = fault, time.monotonic()
    answer = calls[call]()
    assert time.monotonic() - began < 1
    assert call != "announcement" or answer.epoch == 3


def test_a_node_that_is_late_and_answers_probes_keeps_its_batch(nodes):
    nodes.client.send([(1, 2, 1)])
    nodes.delay = 1.5
    nodes.client.send([(1, 2, 1)])
    assert nodes.takers == [0, 0]
