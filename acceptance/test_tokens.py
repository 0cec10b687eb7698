"""Named tokens allow only what they name, and stop everywhere when they are revoked."""

import http.client
import json
import signal
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

import pyarrow
import pytest
import tidewater
from cluster import PROGRAM, Cluster, eventually
from connector import star, wait_until_applied
from live_files import stored_bytes
from tidewater._pieces import LargeTable

LINKS, MARKS = "from,to,delta\n1,2,1\n", "account,value\n1,true\n"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("200ms", secure=True)


def connect(cluster, node):
    context = ssl.create_default_context(cafile=cluster.folder / "ca.pem")
    return http.client.HTTPSConnection(cluster.addresses[node], context=context, timeout=60)


def reply(cluster, token, method, path, body=None, node=0):
    connection = connect(cluster, node)
    connection.request(method, path, body, {"authorization": f"Bearer {token}", "content-type": "text/csv"})
    return connection.getresponse()


def statuses(cluster, token):
    return [reply(cluster, token, "GET", "/metrics", node=node).status for node in sorted(cluster.processes)]


def command(cluster, token, *words, fails=False):
    flags = ["--to", cluster.addresses[0], "--ca", "ca.pem", "--token-file", f"{token}.token"]
    done = subprocess.run([PROGRAM, *words, *flags], cwd=cluster.folder, capture_output=True, text=True)
    assert bool(done.returncode) == fails, done
    return done.stderr if fails else done.stdout


def wait_for_all(cluster):
    for address in cluster.addresses:
        tidewater.Client(address, ca=cluster.folder / "ca.pem", token=cluster.token("admin")).status()


def test_each_right_opens_its_own_routes_and_no_other(cluster):
    admin = cluster.client("admin")
    admin.wait_for(0)
    rights = {"none": {}, "links": {"send": "links"}, "reader": {"read": True}, "closer": {"close": True}}
    tokens = {name: admin.tokens.add(name, **it) for name, it in rights.items()} | {"stranger": "mistyped"}
    inputs = next(it["send"] for it in admin.tokens.list() if it["name"] == "write")
    requests = {("POST", f"/v1/bookmarks?version=1&value=x&name=a{it}") for it in ["", "@links", "@links@ignored"]}
    for path, methods in admin.get("/openapi.json")["paths"].items():
        for input in [*inputs, "%69gnored", "links%2F..%2Fignored"]:
            parts = ["0" if "{" in part else part for part in path.replace("{input}", input).split("/")]
            requests |= {(method.upper(), "/".join(parts)) for method in methods}
    allowed = {
        name: {request for request in requests if reply(cluster, token, *request, node=2).status not in (401, 403)}
        for name, token in tokens.items()
    }
    progress = ["/metrics", "/v1/admission", "/v1/announcements", "/v1/bookmarks", "/v1/closing", "/v1/status"]
    assert allowed["stranger"] == {("GET", "/healthz"), ("GET", "/servingz"), ("GET", "/readyz")}
    assert allowed["none"] - allowed["stranger"] == {("GET", path) for path in progress}
    assert allowed["closer"] - allowed["none"] == {("POST", "/v1/epochs/0/close")}
    assert allowed["links"] - allowed["none"] == {
        ("PUT", "/v1/inputs/links/batches/0/0"),
        ("PUT", "/v1/inputs/links/check"),
        ("POST", "/v1/bookmarks?version=1&value=x&name=a@links"),
    }
    reads = {it for it in requests if it[0] == "GET" and it[1] not in ("/v1/tokens", "/v1/audit")}
    assert allowed["reader"] == reads | {("POST", "/v1/lookup"), ("POST", "/v1/links")}
    twice = "/v1/bookmarks?version=1&value=x&name=b@links&name=b@flags"
    assert reply(cluster, tokens["links"], "POST", twice).status == 400

    sender = cluster.client(token=tokens["links"])
    with pytest.raises(tidewater.Refused, match="the token `links` does not allow this.*send to `ignored`"):
        sender.send([(1, True)], input="ignored")
    epoch = sender.wait_for(sender.send([(1, 2, 1)])).epoch
    assert cluster.client(token=tokens["reader"]).ring(2, epoch).size == 2


def test_an_operator_replaces_the_write_token_from_the_command_line_and_the_log_tells_of_it(cluster):
    command(cluster, "admin", "token", "add", "checkout", "--send", "links,hub_limits", "--out", "checkout.token")
    assert (cluster.folder / "checkout.token").stat().st_mode & 0o077 == 0
    (cluster.folder / "ann.token").write_text(command(cluster, "admin", "token", "add", "ann", "--admin"))
    command(cluster, "ann", "token", "revoke", "write")
    for input, rows in {"links": LINKS, "hub_limits": "kind,max_degree\n*,9\n", "ignored": MARKS}.items():
        (cluster.folder / "rows.csv").write_text(rows)
        command(cluster, "checkout", "load", "rows.csv", "--input", input, fails=input == "ignored")
    assert cluster.client("read").ring(2).size == 2
    assert statuses(cluster, cluster.token("write")) == [401] * 3
    for words, why in [
        (["add", "checkout"], "already has this name"),
        (["add", "other", "--out", "ann.token"], "already exists"),
        (["add", "other", "--send", "lnks"], "no input `lnks`"),
        (["add", "=1+1\n"], "a token's name"),
        (["add", "read"], "choose another"),
        (["revoke", "nobody"], "no token has this name"),
        (["revoke", cluster.token("checkout")], "no token has this name"),
        (["revoke", "ann"], "cannot revoke itself"),
    ]:
        assert why in command(cluster, "ann", "token", *words, fails=True)
    listed = command(cluster, "ann", "token", "list").splitlines()
    assert [line.split(":")[0] for line in listed] == ["admin", "ann", "checkout", "read", "write"]
    assert listed[2].startswith("checkout: send hub_limits,links (added 20") and "REVOKED" in listed[4]

    (odd := connect(cluster, 1)).connect()
    odd.sock.sendall("GET /\u009b31m\u202e\u2028 HTTP/1.1\r\nhost: localhost\r\n\r\n".encode())
    assert b" 401 " in odd.sock.recv(100)
    log = [json.loads(line) for line in command(cluster, "ann", "audit", "--json").split("\n")[:-1]]
    told = [(it["token"], it["status"], it["request"].split(" {")[0]) for it in log if it["from"] == "127.0.0.1"]
    assert told.count(("admin", 200, "POST /v1/tokens")) == 2 and ("ann", 200, "POST /v1/tokens/write/revoke") in told
    assert told.count(("write", 401, "GET /metrics")) == 3 and ("checkout", 403, "POST /v1/bookmarks") in told
    printed = command(cluster, "ann", "audit")
    assert '"name":"checkout"' in printed and "31m" in printed and printed.replace("\n", "").isprintable()
    stored = stored_bytes(cluster.folder, "data-*/*log/*")
    assert b"checkout" in stored
    for digits in [cluster.token(name)[-48:] for name in ["checkout", "ann", "write", "admin"]]:
        assert digits not in printed and digits.encode() not in stored and bytes.fromhex(digits) not in stored


def test_a_revocation_under_load_ends_streams_and_uploads_and_loses_no_acknowledged_batch(cluster):
    admin = cluster.client("admin")
    token, other = admin.tokens.add("leaver", admin=True), admin.tokens.add("stayer", read=True)
    streams = [reply(cluster, token, "GET", "/v1/announcements", node=node) for node in range(3)]
    streams.append(reply(cluster, token, "GET", "/v1/alerts"))
    unharmed = cluster.client(token=other).announcements()
    uploads = []
    for method, path, body in [
        ("PUT", "/v1/inputs/ignored/batches/slow/0", MARKS),
        ("POST", "/v1/tokens", '{"name": "spare", "admin": true}'),
    ]:
        uploads.append(upload := connect(cluster, 1))
        headers = {"authorization": f"Bearer {token}", "content-type": "text/csv", "transfer-encoding": "chunked"}
        upload.request(method, path, f"{len(body):x}\r\n{body}\r\n", headers)

    def send_until_refused(node):
        client, sent_at = tidewater.Client(cluster.addresses[node], ca=cluster.folder / "ca.pem", token=token), []
        with pytest.raises(tidewater.Refused, match="`leaver` was revoked"):
            for account in count(10 + node, 3):
                began = time.monotonic()
                client.send([(1, account, 1)])
                sent_at.append(began)
        return sent_at

    with ThreadPoolExecutor() as pool:
        senders = pool.map(send_until_refused, range(3))
        admin.wait_for(0)
        eventually(lambda: admin.ring(1).size > 30)
        admin.tokens.revoke("leaver")
        revoked_at = time.monotonic()
        sent_at = sum(senders, [])
    assert max(sent_at) < revoked_at
    for stream in streams:
        with pytest.raises((http.client.IncompleteRead, ssl.SSLEOFError)):
            stream.read()
    for upload in uploads:
        upload.send(b"0\r\n\r\n")
        assert upload.getresponse().status == 401
    epoch = admin.wait_for(admin.status()["open_epoch"]).epoch
    assert admin.ring(1, epoch).size == 1 + len(sent_at)
    assert "spare" not in [it["name"] for it in admin.tokens.list()]
    assert any(announcement.epoch == epoch for announcement in unharmed)


def test_a_node_that_missed_a_revocation_does_not_take_the_token_even_after_a_restart(cluster):
    admin = cluster.client("admin")
    token, kept = admin.tokens.add("leaver", read=True), admin.tokens.add("stayer")
    assert statuses(cluster, token) == [200] * 3
    cluster.kill(2)
    admin.tokens.revoke("leaver")
    cluster.stop()
    cluster.start(2)

    def is_listening():
        try:
            return statuses(cluster, cluster.token("read")) == [503]
        except ConnectionError:
            return False

    eventually(is_listening)
    assert statuses(cluster, token) == [503]
    for node in [0, 1]:
        cluster.start(node)
    wait_for_all(cluster)
    assert (statuses(cluster, token), statuses(cluster, kept)) == ([401] * 3, [200] * 3)
    assert statuses(cluster, admin.tokens.add("leaver")) == [200] * 3
    assert statuses(cluster, token) == [401] * 3


def test_a_node_that_is_cut_off_stops_taking_tokens_within_the_time_that_a_revocation_takes(cluster):
    token = cluster.client("admin").tokens.add("analyst", read=True)
    for node in [1, 2]:
        cluster.pause(node)
    time.sleep(5)
    assert reply(cluster, token, "GET", "/metrics").status == 503
    assert reply(cluster, cluster.token("read"), "GET", "/metrics").status == 503
    for node in [1, 2]:
        cluster.processes[node].send_signal(signal.SIGCONT)
    eventually(lambda: statuses(cluster, token) == [200] * 3)


def test_a_node_that_loses_its_majority_confirms_no_unlogged_action_and_shows_accounts_to_no_token(cluster):
    admin, reader = cluster.client("admin"), cluster.token("read")
    epoch = admin.wait_for(admin.send([(1, 2, 1)])).epoch
    token = admin.tokens.add("leaver")
    with ThreadPoolExecutor(30) as pool:
        revoked = pool.submit(reply, cluster, cluster.token("admin"), "POST", "/v1/tokens/leaver/revoke")
        eventually(lambda: statuses(cluster, token) == [401] * 3)
        for node in [1, 2]:
            cluster.pause(node)
        time.sleep(5)
        # For all that node 0 knows, the others have revoked `read` meanwhile.
        paths = [f"/v1/accounts/{account}?epoch={epoch}" for account in range(20)]
        for refusal in pool.map(lambda path: reply(cluster, reader, "GET", path), paths):
            assert refusal.status == 503 and b"cannot check the token" in refusal.read()
        assert reply(cluster, reader, "GET", "/v1/timings").status == 503
        is_confirmed = revoked.result().status == 200
    cluster.stop()
    for node in [1, 2]:
        cluster.start(node)
    assert not is_confirmed or "leaver/revoke" in str(admin.tokens.audit()["actions"])
    admin.tokens.revoke("leaver")
    assert "leaver/revoke" in str(admin.tokens.audit()["actions"])


def test_an_action_whose_fate_is_unknown_is_logged_with_its_body(cluster):
    admin = cluster.client("admin")

    def is_cut_short():
        wait_for_all(cluster)
        reply(cluster, cluster.token("admin"), "GET", "/v1/tokens")
        for node in [1, 2]:
            cluster.pause(node)
        answer = reply(cluster, cluster.token("admin"), "POST", "/v1/tokens", '{"name": "unsure"}')
        for node in [1, 2]:
            cluster.processes[node].send_signal(signal.SIGCONT)
        assert answer.status == 503
        return b"cannot check the token" not in answer.read()

    eventually(is_cut_short)
    [action] = eventually(lambda: [it for it in admin.tokens.audit()["actions"] if "/v1/tokens" in it["request"]])
    assert (action["status"], action["request"]) == (503, 'POST /v1/tokens {"name":"unsure"}')


def test_the_python_client_waits_for_a_revocation_and_does_not_repeat_it(cluster):
    wait_for_all(cluster)
    admin = cluster.client("admin", quiet=4)
    admin.tokens.revoke("write")
    assert 499 not in [it["status"] for it in admin.tokens.audit()["actions"]]


def test_an_action_that_a_lone_node_turns_away_is_logged_once_it_has_a_majority_again(cluster):
    wait_for_all(cluster)
    for node in [1, 2]:
        cluster.pause(node)
    time.sleep(5)  # The lease runs out.
    answer = reply(cluster, cluster.token("admin"), "POST", "/v1/tokens/read/revoke")
    assert b"cannot check the token" in answer.read()
    for node in [1, 2]:
        cluster.processes[node].send_signal(signal.SIGCONT)
    admin = cluster.client("admin")
    eventually(lambda: "read/revoke" in str(admin.tokens.audit()["actions"]))


def test_neither_a_restore_nor_new_keys_leave_a_named_token_in_force(cluster, tmp_path):
    admin = cluster.client("admin")
    token = admin.tokens.add("checkout", send="links")
    admin.wait_for(cluster.client(token=token).send([(1, 2, 1)]))
    command(cluster, "admin", "backup", url := (tmp_path / "store").as_uri())
    assert any(url in it["request"] for it in admin.tokens.audit()["actions"])
    cluster.stop()
    old = cluster.folder
    subprocess.run([PROGRAM, "replace-keys", old, new := tmp_path / "new-keys"], check=True)
    cluster.folder = new
    for node in range(3):
        (new / f"data-{node}").symlink_to(old / f"data-{node}")
        cluster.start(node)
    wait_for_all(cluster)
    assert statuses(cluster, token) == [401] * 3
    assert statuses(cluster, cluster.client("admin").tokens.add("checkout")) == [200] * 3

    # Even with the old certificates, the restored cluster cannot know what was revoked after the backup.
    restored = Cluster(tmp_path / "restored", "manual", secure=True, nodes=1)
    for name in ["ca.pem", "node-0.pem", "node-0.key"]:
        (restored.folder / name).write_bytes((old / name).read_bytes())
    try:
        restored.start(0)
        subprocess.run([PROGRAM, "form", restored.folder, "--from", url], check=True)
        wait_for_all(restored)
        assert statuses(restored, token) == [401]
        assert any("checkout" in it["request"] for it in restored.client("admin").tokens.audit()["actions"])
    finally:
        restored.stop()


def test_the_kafka_connector_needs_no_right_but_to_send_to_its_input(cluster, topic):
    command(cluster, "admin", "token", "add", "kafka", "--send", "links", "--out", "kafka.token")
    topic.write(star(1, 50))
    topic.connect(cluster, "--ca", cluster.folder / "ca.pem", "--token-file", cluster.folder / "kafka.token")
    assert sum(it.changes for it in wait_until_applied(cluster, 51)) == 50


def test_a_workload_is_fed_with_the_rights_to_send_links_and_to_close(start_cluster):
    cluster = start_cluster(secure=True)
    command(cluster, "admin", "token", "add", "feed", "--send", "links", "--close", "--read", "--out", "feed.token")
    command(cluster, "feed", "bench", "--shape=payments", "--scale=0.00001", "--epochs=2", "--epoch-every=100ms")
    assert cluster.client().wait_for(2, timeout=30).changes > 0


def test_a_token_that_may_close_sees_that_a_replay_is_unfinished(cluster):
    names = ["workload-part-0@links", "workload-unfinished-0@links"]
    for name in names:
        path = f"/v1/bookmarks?name={name}&version=1&value=x"
        assert reply(cluster, cluster.token("write"), "POST", path).status == 200
    for name, close, seen in ("closer", True, names[1:]), ("sender", False, []):
        token = cluster.client("admin").tokens.add(name, send="flags", close=close)
        assert [it["name"] for it in cluster.client(token=token).get("/v1/bookmarks")["bookmarks"]] == seen


def test_a_sender_of_links_cannot_use_up_the_batch_ids_of_another_inputs_sender(cluster):
    admin = cluster.client("admin")
    links, flags = (cluster.client(token=admin.tokens.add(name, send=name)) for name in ["links", "flags"])
    session = "session~{open_epoch}~{cluster}~x".format(**admin.status())
    for account, producer in enumerate(["cases", session]):
        for name in [producer, f"../../flags/batches/{producer}"]:
            for sequence in [0, 2**64 - 1]:
                links.send([(account, 9, 1)], batch_id=(name, sequence))
        epoch = flags.send([(account, True)], input="flags", batch_id=(producer, 0))
    assert admin.ring(9, admin.wait_for(epoch).epoch).flagged == 2


def test_a_pinned_table_shows_no_producer_to_other_senders(start_cluster, monkeypatch):
    cluster = start_cluster(secure=True, nodes=1)
    own, other = (cluster.client(token=cluster.client("admin").tokens.add(it, send="links")) for it in "ab")
    send_pieces, seen = LargeTable._send_pieces, []

    def look_and_send(table, epoch):
        shown = json.dumps(other.get("/v1/bookmarks"))
        seen.append([it in shown for it in ("a table from Python", "session~", table._producer)])
        return send_pieces(table, epoch)

    monkeypatch.setattr(LargeTable, "_send_pieces", look_and_send)
    own.send(pyarrow.table(dict.fromkeys(["from", "to", "delta"], [1] * 1_500_000)), epoch=0)
    assert seen == [[True, False, False]]


@pytest.mark.parametrize("role", ["write", "admin"])
def test_a_token_from_init_owns_its_producers_until_one_is_handed_over(cluster, role):
    def send(token, producer, node):
        return reply(cluster, token, "PUT", f"/v1/inputs/links/batches/{producer}/1", LINKS, node).status

    for producer in ("nightly", "weekly", "yearly"):
        cluster.client(role).send([(1, 2, 1)], batch_id=(producer, 0))
    tokens = cluster.client("admin").tokens
    heir, other = (tokens.add(it, send="links") for it in ("heir", "other"))
    assert send(other, "its-own", 0) == 200
    cluster.stop()
    for node in range(3):
        cluster.start(node)
    for address in cluster.addresses:
        tidewater.Client([address], ca=cluster.folder / "ca.pem", token=heir).status()
    assert [send(it, "nightly", node) for node, it in enumerate([heir, other])] == [403, 403]

    command(cluster, "admin", "token", "hand-over", "heir", "nightly", "--input", "links")
    tokens.hand_over("heir", "weekly", input="links")
    assert [send(heir, it, node) for node, it in enumerate(["nightly", "weekly", "yearly"])] == [200, 200, 403]
    assert [send(it, "nightly", 2) for it in (cluster.token(role), other, heir)] == [200, 403, 200]
    assert "no token" in command(cluster, "admin", "token", "hand-over", "heir", "x", "--input", "flags", fails=True)
    assert "administer" in command(cluster, "write", "token", "hand-over", "heir", "x", "--input", "links", fails=True)


def test_a_hand_over_ends_the_right_of_the_producers_namesake_and_a_late_copy_undoes_none(cluster):
    def send(token):
        return reply(cluster, token, "PUT", "/v1/inputs/links/batches/checkout/1", LINKS, 0).status

    admin = cluster.client("admin")
    namesake, heir = (admin.tokens.add(it, send="links") for it in ("checkout", "billing"))
    late = json.dumps({"input": "links", "producer": "checkout", "claims": admin.get("/v1/tokens")["claims"]})
    assert [send(namesake), send(heir)] == [200, 403]
    admin.tokens.hand_over("billing", "checkout", input="links")
    eventually(lambda: send(namesake) == 403, seconds=5)
    assert send(heir) == 200
    assert any("checkout" in it["request"].partition("billing/producers")[2] for it in admin.tokens.audit()["actions"])

    admin.tokens.hand_over("checkout", "checkout", input="links")
    assert reply(cluster, cluster.token("admin"), "POST", "/v1/tokens/billing/producers", late, 0).status == 409
    assert [send(namesake), send(heir)] == [200, 403]
