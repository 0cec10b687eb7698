"""However the Python client's calls end, following its advice applies each batch exactly once."""

import json
import multiprocessing
import pickle
import shutil
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import tidewater
from cluster import PROGRAM

ROWS = [(1, 2, 1), (3, 4, 1)]
SAVED = 200, {"epoch": 4}
FORGOTTEN = 410, {"code": "gone", "outcome": "unknown"}
FORBIDDEN = 403, {"code": "forbidden", "outcome": "refused"}
CLOSED = 409, {"code": "epoch-closed", "outcome": "refused"}


class ScriptedNode(BaseHTTPRequestHandler):
    """Gives each batch the next of its server's `replies`, and notes it in `puts`."""

    def do_GET(self):
        self.reply(200, {"open_epoch": 0})

    def do_PUT(self):
        self.server.puts.append((self.path, self.rfile.read(int(self.headers["content-length"]))))
        self.reply(*self.server.replies.pop(0))

    def reply(self, status, body):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())


@pytest.fixture
def node():
    with ThreadingHTTPServer(("127.0.0.1", 0), ScriptedNode) as server:
        server.puts, server.address = [], f"127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def unknown(client, rows, **options):
    """Sends a batch whose fate must be unknown, and returns its id."""
    with pytest.raises(tidewater.Unknown) as raised:
        client.send(rows, **options)
    return raised.value.batch_id


def test_a_batch_stays_unknown_until_the_cluster_settles_it(node):
    node.replies = [FORGOTTEN, FORBIDDEN, FORBIDDEN, FORBIDDEN, CLOSED, FORBIDDEN]
    client, batch = tidewater.Client(node.address), {"batch_id": ("import", 0), "epoch": 4}
    for _ in range(3):
        batch_id = unknown(client, ROWS, **batch)
    unknown(tidewater.Client(node.address), ROWS, batch_id=batch_id, epoch=4)
    for _ in range(2):
        with pytest.raises(tidewater.Refused):
            client.send(ROWS, **batch)


def test_a_closed_epoch_does_not_settle_a_call_that_could_join_a_later_one(node):
    node.replies = [FORGOTTEN, CLOSED]
    client = tidewater.Client(node.address)
    unknown(client, ROWS, batch_id=unknown(client, ROWS, batch_id=("import", 0)), epoch=4)


def test_the_rows_of_an_iterator_are_sent_again_by_any_client(node):
    node.replies, rows = [FORGOTTEN, SAVED], iter(ROWS)
    batch_id = unknown(tidewater.Client(node.address), rows, batch_id=("import", 0))
    batch_id = pickle.loads(pickle.dumps(batch_id))
    assert tidewater.Client(node.address).send(rows, batch_id=batch_id) == 4
    assert node.puts[0] == node.puts[1]


def send_rows(address):
    tidewater.Client(address).send(ROWS)


def test_an_unknown_batch_comes_back_from_a_pool_of_processes_with_its_id(node):
    node.replies = [FORGOTTEN, SAVED]
    with multiprocessing.get_context("fork").Pool(1) as pool, pytest.raises(tidewater.Unknown) as raised:
        pool.apply_async(send_rows, [node.address]).get(30)
    assert tidewater.Client(node.address).send([], batch_id=raised.value.batch_id) == 4
    assert node.puts[0] == node.puts[1]


def test_other_errors_are_the_same_in_another_process():
    for error in [tidewater.Rejected(410, "gone", "too old"), tidewater.HistoryChanged(7), tidewater.Refused("no")]:
        copy = pickle.loads(pickle.dumps(error))
        assert (type(copy), str(copy), vars(copy)) == (type(error), str(error), vars(error))


def test_nothing_else_is_sent_in_place_of_a_batch_that_is_unknown(node):
    node.replies, client = [FORGOTTEN, SAVED], tidewater.Client(node.address)
    batch_id = unknown(client, ROWS, batch_id=("import", 0))
    for rows, options in [
        ([], {"batch_id": ("import", 0)}),
        (ROWS[:1], {"batch_id": batch_id}),
        (ROWS, {"batch_id": batch_id, "input": "other"}),
    ]:
        with pytest.raises(ValueError):
            client.send(rows, **options)
    assert len(node.puts) == 1


def test_a_batch_whose_id_is_forgotten_is_not_sent_under_another(node):
    node.replies, client = [FORGOTTEN, SAVED], tidewater.Client(node.address)
    forgotten = unknown(client, ROWS)
    assert len(node.puts) == 1
    assert client.send([(5, 6, 1)]).batch_id[0] != forgotten[0]


def test_an_acknowledgement_that_cannot_be_read_is_unknown(node):
    node.replies = [(200, {"welcome": "to another service"})]
    unknown(tidewater.Client(node.address), ROWS)


def test_a_session_is_left_before_the_closes_of_others_end_it(start_cluster):
    cluster = start_cluster(keep="0s")
    client, closer = cluster.client(), cluster.client()
    client.send(ROWS)
    # However long the closes take, it is their number that must be noticed.
    client._sessions["links"].may_have_ended = lambda: False
    for epoch in range(310):
        closer.close(epoch)
    closer.wait_for(309)
    time.sleep(0.25)
    assert client.send(ROWS) == 310


def test_batches_with_made_up_ids_can_be_sent_again_after_a_salvage(start_cluster, tmp_path):
    cluster = start_cluster()
    client = cluster.client()
    kept = client.send([(1, 2, 1)])
    client.close(0)
    cluster.stop()
    survivors = [shutil.copytree(it, tmp_path / it.name) for it in cluster.folder.glob("data-*")]
    for node in range(3):
        cluster.start(node)
    client.status()
    lost = client.send([(3, 4, 1)])
    cluster.stop()

    shutil.rmtree(cluster.folder)
    cluster.__init__(cluster.folder, "manual", port=cluster.port)
    subprocess.run([PROGRAM, "salvage", cluster.folder, *survivors], check=True)
    for node in range(3):
        (cluster.folder / f"node-{node}").rename(cluster.folder / f"data-{node}")
        cluster.start(node)
    client = cluster.client()
    with pytest.raises(ValueError):
        client.send(iter([]), batch_id=lost.batch_id)
    client.send([(1, 2, 1)], batch_id=kept.batch_id)
    last = client.send([(3, 4, 1)], batch_id=tuple(lost.batch_id))
    client.close(last)
    assert sum(client.wait_for(epoch).changes for epoch in range(last + 1)) == 2
    assert client.send([(5, 6, 1)]).batch_id[0].split("~")[2] == client.status()["cluster"]
