"""What the tests of `tidewater kafka` share."""

import contextlib
import subprocess
import urllib.error
import urllib.request

import kafka
import pytest
from broker import Broker, Topic
from cluster import eventually

SET_ASIDE = "--set-aside-unreadable"


@pytest.fixture(scope="session")
def broker(tmp_path_factory):
    broker = Broker(tmp_path_factory.mktemp("kafka"))
    try:
        broker.start()
        yield broker
    finally:
        broker.kill()


@pytest.fixture
def topic(broker, request):
    name = request.node.name.replace("[", "-").rstrip("]")
    with contextlib.closing(Topic(broker, name[-90:])) as topic:
        yield topic


def star(first, count):
    """Links from account 0, in both of the formats."""
    as_json = b'{"from": "0", "to": %d, "delta": 1, "note": "ignored"}'
    return [(as_json if to % 2 else b"0,%d,1") % to for to in range(first, first + count)]


def wait_until_applied(cluster, size):
    """Waits for account 0's ring to reach `size`, and returns every announcement until after."""
    client = cluster.client()
    client.wait_for(0)
    eventually(lambda: client.ring(0).size == size)
    last = client.status()["open_epoch"] + 2
    announcements = client.announcements(0)
    return [next(announcements) for _ in range(last + 1)]


class Tally:
    """Counts the changes that a cluster with manual epochs has applied."""

    def __init__(self, cluster):
        self.cluster, self.counted, self.changes = cluster, 0, 0

    def count(self, closes=1):
        client = self.cluster.client()
        first = client.status()["open_epoch"]
        announcements = client.announcements(self.counted)
        for epoch in range(first, first + closes):
            client.close(epoch)
            while self.counted <= epoch:
                self.changes += next(announcements).changes
                self.counted += 1
        return self.changes

    def reaches(self, changes):
        eventually(lambda: self.count() >= changes)
        assert self.count() == changes

    def outlive_ids(self):
        """Closes epochs until the cluster has forgotten every batch id so far."""
        assert 'keep = "0s"' in (self.cluster.folder / "cluster.toml").read_text(), "ids would last five minutes"
        spare = f"spare-{self.counted}"
        while put(self.cluster, spare, 0, "") != 410:
            self.count(closes=50)


def put(cluster, producer, sequence, rows):
    """Sends a batch by hand, and returns the reply's status."""
    url = f"http://{cluster.addresses[0]}/v1/inputs/links/batches/{producer}/{sequence}"
    body, headers = f"from,to,delta\n{rows}".encode(), {"Content-Type": "text/csv"}

    def attempt():
        try:
            with urllib.request.urlopen(urllib.request.Request(url, body, headers, method="PUT")) as reply:
                return reply.status
        except urllib.error.HTTPError as error:
            return error.code not in (429, 503) and error.code
        except OSError:
            return False

    return eventually(attempt)


def feed_in_rounds(topic, tally, accounts):
    """Has a running connector apply one record at a time."""
    for account in accounts:
        before = tally.changes
        topic.write(star(account, 1), partition=0)
        tally.reaches(before + 1)


def wait_for_round(topic, start, end):
    """Waits until a round with these offsets of partition 0 is written down."""

    def written():
        return [(it["spans"][0]["start"], it["spans"][0]["end"]) for it in topic.read(".progress")]

    eventually(lambda: (start, end) in written())


def why_it_stops(connector):
    """The one line with which a connector, whose standard error is a pipe, gives up."""
    said = connector.communicate(timeout=120)[1].splitlines()
    assert connector.returncode == 1 and said[-1].startswith("error: "), said
    return said[-1]


def refusal(topic, cluster, *flags):
    return why_it_stops(topic.connect(cluster, *flags, stderr=subprocess.PIPE, text=True))


def leave_a_round_unsent(topic, cluster, values):
    """A connector writes down a round of `values`, and dies before sending it, at a failed report."""
    topic.create(".rejected", **{"max.message.bytes": "1"})
    topic.write([*values, b"malformed"], partition=0)
    assert ".rejected" in refusal(topic, cluster, SET_ASIDE)
    topic.delete(".rejected")


def stops_before_it_has(changes, topic, tally):
    """Starts a connector, and waits until it has either stopped or applied that many changes."""
    connector = topic.connect(tally.cluster)
    eventually(lambda: connector.poll() is not None or tally.count() >= changes)
    return connector.poll() is not None


def expire(topic, before):
    with topic.broker.admin() as admin:
        admin.delete_records({kafka.TopicPartition(topic.name, 0): before})
