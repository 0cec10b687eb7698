"""A reply that is cut off never passes for whole, directly or through a stock proxy."""

import http.client
import socket
import subprocess
from contextlib import contextmanager
from urllib.request import urlopen

import pytest
import tidewater
from cluster import eventually, free_ports
from relay import Relay


@contextmanager
def nginx(folder, upstream):
    """With its default settings, it speaks HTTP/1.0 to `upstream`. Yields its address."""
    port = free_ports(1)
    kinds = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    scratch = "".join(f"{kind}_temp_path {folder}/{kind};" for kind in kinds)
    server = f"server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://{upstream}; }} }}"
    (folder / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {folder}/nginx.pid; error_log stderr; events {{}}"
        f"http {{ access_log off; {scratch} {server} }}"
    )

    def is_listening():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen(["nginx", "-c", folder / "nginx.conf"]) as process:
        try:
            eventually(is_listening)
            yield f"127.0.0.1:{port}"
        finally:
            process.kill()


def test_a_long_feed_comes_through_nginx_whole_or_is_seen_not_to(start_cluster, tmp_path):
    cluster, first, links = start_cluster(), 10**19, 800_000
    client = cluster.client()
    for start in range(first, first + 2 * links, 400_000):
        client.send((account, account + 1, 1) for account in range(start, start + 400_000, 2))
    client.close(0)
    with Relay(cluster.addresses[0]) as relay, nginx(tmp_path, relay.address) as proxy:
        assert tidewater.Client(proxy).wait_for(0).changes == links
        url = f"http://{proxy}/v1/epochs/0/changes"
        feed = urlopen(url).read()
        assert len(feed) > 32 << 20 and feed.count(b"\n") == 1 + links

        relay.cut_after = 1 << 20
        with pytest.raises(http.client.IncompleteRead):
            urlopen(url).read()
        rows = tidewater.Client([proxy, *cluster.addresses]).changes(0)
        assert sum(1 for _ in rows) == links


def test_the_python_client_asks_again_wherever_a_reply_is_cut(start_cluster):
    cluster = start_cluster()
    client = cluster.client()
    client.close(client.send([(1, 2, 1)]))
    announcement, feed = client.wait_for(0), list(client.changes(0))
    with Relay(cluster.addresses[0]) as relay:

        def client():
            return tidewater.Client([relay.address, cluster.addresses[1]])

        for relay.cut_after in range(1, 300, 7):
            assert list(client().changes(0)) == feed
            assert client().wait_for(0) == announcement
            assert client().send([(1, 2, 1)], batch_id=("cut", 0)) == 1
            with pytest.raises(tidewater.Rejected) as rejected:
                client().get("/nothing")
            assert rejected.value.code == "not-found"
