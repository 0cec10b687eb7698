"""A token neither learns nor changes, by a side effect, what its rights do not allow."""

import hashlib
import http.client
import json
import signal
import socket
import ssl
import time

import pytest
import tidewater
from cluster import Cluster, eventually
from test_tokens import connect, reply


@pytest.fixture
def node(start_cluster):
    return start_cluster(secure=True, nodes=1)


def pipelined(cluster, token, requests, body=""):
    """How many of very many small requests, each a method and a path, succeed."""
    rest = f"HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {token}\r\ncontent-type: text/csv\r\n"
    rest += f"content-length: {len(body)}\r\n\r\n{body}"
    connections, taken = [connect(cluster, 0) for _ in range(250)], 0
    for connection in connections:
        connection.connect()
    for start in range(0, len(requests), 5000):
        shares = [(it.sock, requests[start + n : start + 5000 : 250]) for n, it in enumerate(connections)]
        for end, share in shares:
            end.sendall("".join(f"{it} {rest}" for it in share).encode())
        for end, share in shares:
            replies = b""
            while replies.count(b"}") < len(share):
                assert (more := end.recv(1 << 16))
                replies += more
            taken += replies.count(b"HTTP/1.1 200")
    return taken


def test_a_node_that_may_have_missed_a_revocation_lets_no_token_write(start_cluster):
    cluster = start_cluster(secure=True)
    eventually(lambda: reply(cluster, cluster.token("write"), "GET", "/v1/status").status == 200)
    for other in [1, 2]:
        cluster.pause(other)
    time.sleep(5)
    for path in ["/v1/epochs/0/close", "/v1/bookmarks?name=a&version=1&value=x"]:
        assert b"cannot check the token" in reply(cluster, cluster.token("write"), "POST", path).read()
    for other in [1, 2]:
        cluster.processes[other].send_signal(signal.SIGCONT)
    assert cluster.client().status()["open_epoch"] == 0


def test_a_token_that_may_not_read_sees_only_the_bookmarks_that_it_may_set(node):
    admin, names = node.client("admin"), ["a", "a@flags", "a@links", "a@links@flags"]
    for name in names:
        assert reply(node, node.token("write"), "POST", f"/v1/bookmarks?name={name}&version=1&value=x").status == 200
    cases = {"none": ({}, []), "etl": ({"send": "links"}, ["a@links"]), "ann": ({"read": True}, names)}
    for name, (rights, seen) in cases.items():
        page = node.client(token=admin.tokens.add(name, **rights)).get("/v1/bookmarks")
        assert [it["name"] for it in page["bookmarks"]] == seen


def test_one_inputs_senders_cannot_take_every_bookmark(node):
    flags, links = (node.client("admin").tokens.add(name, send=name) for name in ["flags", "links"])
    taken = pipelined(node, flags, [f"POST /v1/bookmarks?name={n}@flags&version=1&value=x" for n in range(100_000)])
    assert 90_000 <= taken < 91_000
    assert reply(node, links, "POST", "/v1/bookmarks?name=a@links&version=1&value=x").status == 200
    assert reply(node, flags, "POST", "/v1/bookmarks?name=0@flags&version=1&value=x").status == 200


def test_a_token_that_may_not_read_gets_no_digest_and_a_chain_that_only_resumes(node):
    admin = node.client("admin")
    token = admin.tokens.add("etl", send="links", close=True)
    sender = node.client(token=token)
    sender.close(sender.send([(1, 2, 1)]))
    sender.close(1)
    whole, told = admin.wait_for(0), sender.wait_for(0)
    assert (told.digest, told.changes) == ("", 1) and told.chain != whole.chain
    for chain in [told.chain, whole.chain]:
        latest = next(sender.announcements(1, after=chain))
        assert sender.status()["announced_chain"] == latest.chain != admin.wait_for(1).chain
    with pytest.raises(tidewater.HistoryChanged):
        next(sender.announcements(1, after=latest.chain))
    refusal = reply(node, token, "GET", f"/v1/announcements?from=1&after={latest.chain}")
    assert refusal.status == 409 and whole.chain not in refusal.read().decode()


def test_a_rollout_shows_a_sender_no_plain_chain(node: Cluster) -> None:
    admin = node.client("admin")
    sender = node.client(token=admin.tokens.add("etl", send="links"))
    admin.close(0)
    rollout = json.dumps({"build": "1", "equal_answers": True, "rolling": True})
    assert reply(node, node.token("admin"), "POST", "/v1/build", rollout).status == 200
    eventually(lambda: admin.status()["rollout"])
    assert admin.wait_for(0).chain != sender.wait_for(0).chain == sender.status()["announced_chain"]


def test_a_producer_that_is_named_for_a_token_is_closed_to_other_senders(node):
    admin, batch = node.client("admin"), {"rows": [(1, 2, 1)], "batch_id": ("feed", 0)}
    feed, other, successor = (node.client(token=admin.tokens.add(it, send="links")) for it in ["feed", "x", "feed-2"])
    with pytest.raises(tidewater.Refused, match="belongs to the token `feed"):
        other.send([], batch_id=("feed", 2**64 - 1))
    assert [it.send(**batch) for it in (feed, successor, node.client("write"))] == [0] * 3


def test_a_producer_belongs_to_its_first_token_and_its_successors_until_they_are_revoked(node):
    admin = node.client("admin")
    feed, other = node.client(token=admin.tokens.add("feed", send="links")), admin.tokens.add("x", send="links")
    feed.send([(1, 2, 1)], batch_id=("nightly", 0))
    assert reply(node, other, "PUT", "/v1/inputs/links/batches/nightly/1", "from,to,delta\n").status == 403
    node.client(token=admin.tokens.add("feed-2", send="links")).send([(3, 4, 1)], batch_id=("nightly", 1))
    node.client(token=other).send([], batch_id=("weekly", 0))
    admin.tokens.revoke("x")
    feed.send([(5, 6, 1)], batch_id=("weekly", 1))


def test_a_token_whose_name_only_begins_like_anothers_cannot_use_its_producer(node: Cluster) -> None:
    own, other = (node.client("admin").tokens.add(it, send="links") for it in ["feed", "feed-partner"])
    node.client(token=own).send([(1, 2, 1)], batch_id=("feed", 0))
    assert reply(node, other, "PUT", "/v1/inputs/links/batches/feed/1", "from,to,delta\n").status == 403


def test_a_successor_shares_the_producer_that_is_named_for_a_numbered_token(node: Cluster) -> None:
    names = ["feed-2", "feed-3", "x"]
    old, new, other = (node.client(token=node.client("admin").tokens.add(it, send="links")) for it in names)
    assert [it.send([(1, 2, 1)], batch_id=("feed-2", 0)) for it in (old, new, old)] == [0] * 3
    with pytest.raises(tidewater.Refused, match="belongs to the token `feed"):
        other.send([], batch_id=("feed-2", 1))


def test_a_node_that_missed_a_revocation_serves_nothing_to_that_token(start_cluster):
    cluster = start_cluster(secure=True)
    eventually(lambda: reply(cluster, cluster.token("read"), "GET", "/readyz", node=2).status == 200)
    cluster.kill(2)
    cluster.client("admin").tokens.revoke("read")
    cluster.stop()
    cluster.start(2)

    def status(path: str) -> int | None:
        try:
            return reply(cluster, cluster.token("read"), "GET", path, node=2).status
        except ConnectionError:
            return None

    assert eventually(lambda: status("/metrics")) == 503
    paths = ["/v1/timings", "/v1/build", "/v1/dataflow", "/v1/epochs/0/trace", "/v1/announcements?from=0"]
    assert [status(path) for path in paths] == [503] * 5


def test_batches_that_are_pinned_ahead_get_only_a_share_of_the_ids(node):
    requests = [f"PUT /v1/inputs/flags/batches/ann/{n}?epoch=20" for n in range(130_000)]
    assert 125_000 <= pipelined(node, node.token("write"), requests, "account,value\n") < 126_000
    client = node.client()
    assert client.send([(1, 2, 1)], epoch=0) == 0
    assert client.send([], input="flags", epoch=20, batch_id=("ann", 0)) == 20


def test_a_revocation_stops_a_whole_reply_that_is_on_its_way(start_cluster):
    node = start_cluster(secure=True, nodes=1, more_flags=["--ids", "text"])
    admin = node.client("admin")
    ids = [hashlib.sha256(b"%d" % n).hexdigest() for n in range(300_000)]
    for start in range(0, len(ids), 50_000):
        admin.send([(ids[n], ids[n + 1], 1) for n in range(start, start + 50_000, 2)])
    admin.close(0)
    admin.wait_for(0)
    feed = reply(node, admin.tokens.add("leaver", read=True), "GET", "/v1/epochs/0/changes")
    assert feed.length > 16 << 20
    admin.tokens.revoke("leaver")
    with pytest.raises((http.client.IncompleteRead, ssl.SSLEOFError)):
        feed.read()


def test_no_padding_hides_a_right_from_the_audit_log_and_a_huge_body_gets_a_problem(node):
    body = json.dumps({"name": "padded", "send": ["links"] * 1000, "admin": True})
    assert reply(node, node.token("admin"), "POST", "/v1/tokens", body).status == 200
    logged = 'POST /v1/tokens {"admin":true,"name":"padded","send":["links"]}'
    assert logged in [it["request"] for it in node.client("admin").tokens.audit()["actions"]]
    assert json.load(reply(node, node.token("admin"), "POST", "/v1/tokens", " " * 3_000_000))["code"] == "too-large"


def test_a_revocation_ends_a_read_that_waits_for_an_epoch(node: Cluster) -> None:
    admin, connection = node.client("admin"), connect(node, 0)
    headers = {"authorization": f"Bearer {admin.tokens.add('leaver')}"}
    connection.request("GET", "/v1/announcements?from=1000&after=0123456789abcdef", headers=headers)
    admin.close(0)
    admin.wait_for(0)
    admin.tokens.revoke("leaver")
    assert connection.getresponse().status == 401


def test_the_audit_log_lists_a_refusal_that_a_handler_made(node: Cluster) -> None:
    admin = node.client("admin")
    _, other = (admin.tokens.add(name, send="links") for name in ["feed", "other"])
    assert reply(node, other, "PUT", "/v1/inputs/links/batches/feed/0", "from,to,delta\n").status == 403
    assert [(it["token"], it["status"]) for it in admin.tokens.audit()["refusals"]] == [("other", 403)]


def test_the_audit_log_lists_each_of_equal_actions_that_end_together(node: Cluster) -> None:
    admin, connections = node.client("admin"), [connect(node, 0) for _ in range(8)]
    admin.tokens.add("ann")
    for connection in connections:
        connection.request("POST", "/v1/tokens/ann/revoke", headers={"authorization": f"Bearer {node.token('admin')}"})
    assert [it.getresponse().status for it in connections] == [200] * 8
    assert sum("revoke" in it["request"] for it in admin.tokens.audit()["actions"]) == 8


def test_a_revocation_ends_a_read_that_waits_for_its_client(node: Cluster) -> None:
    admin, connection = node.client("admin"), connect(node, 0)
    request = f"GET /metrics HTTP/1.1\r\nauthorization: Bearer {admin.tokens.add('leaver')}\r\n\r\n"
    plain = socket.socket()
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    plain.connect((connection.host, connection.port))
    context = ssl.create_default_context(cafile=node.folder / "ca.pem")
    with context.wrap_socket(plain, server_hostname=connection.host) as unread:
        unread.sendall(request.encode() * 300)
        assert unread.recv(12) == b"HTTP/1.1 200"
        # The socket fills meanwhile.
        time.sleep(3)
        admin.tokens.revoke("leaver")
        eventually(lambda: "leaver" in [it["token"] for it in admin.tokens.audit()["refusals"]])
