"""Clusters that are backed up and restored, and their stores."""

import json
import os
import random
import re
import subprocess
import urllib.error
import urllib.request
from datetime import datetime, timedelta

import pytest
from cluster import PROGRAM, Cluster, eventually
from s3_server import S3Server

# A checkpoint is due after 120 epochs, however little they hold.
PAST_A_CHECKPOINT = 135


def rows_of(epoch, count=40):
    """Each epoch adds links, and takes away half of those that the one before has added."""

    def links(seed):
        pick = random.Random(seed).randrange
        return [(pick(50 * count), pick(50 * count, 100 * count)) for _ in range(count)]

    return [(*link, 1) for link in links(epoch)] + [(*link, -1) for link in links(epoch - 1)[::2]]


class Site(Cluster):
    """A cluster, and the commands that an operator gives it."""

    def start_all(self):
        for node in set(range(len(self.addresses))) - set(self.processes):
            self.start(node)
        return self

    def status(self):
        return self.client().status()

    def pass_epochs(self, count, rows=40):
        """Returns their announcements."""
        client, first = self.client(), self.status()["open_epoch"]
        announcements = []
        for epoch in range(first, first + count):
            assert client.send(rows_of(epoch, rows), batch_id=("steady", epoch)) == epoch
            client.close(epoch)
            announcements.append(client.wait_for(epoch))
        return announcements

    def begin(self, *words):
        return subprocess.Popen([PROGRAM, *words, "--json"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def begin_backup(self, url, role="admin"):
        flags = ["--ca", self.folder / "ca.pem", "--token-file", self.folder / f"{role}.token"] if self.secure else []
        return self.begin("backup", url, "--to", ",".join(self.addresses), *flags)

    def begin_restore(self, url, at=None):
        return self.begin("form", self.folder, "--from", url, *(["--at", at] if at else []))

    def back_up(self, url):
        return result_of(self.begin_backup(url))

    def restore(self, url, expected, at=None):
        """Checks that the new cluster stands by the `expected` announcement, and goes on from there."""
        restored = result_of(self.begin_restore(url, at))
        assert (restored["epoch"], restored["digest"]) == (expected.epoch, expected.digest)
        status, announcement = self.status(), self.client().wait_for(expected.epoch)
        assert (status["announced_epoch"], status["open_epoch"]) == (expected.epoch, expected.epoch + 1)
        assert (announcement.digest, announcement.chain) == (expected.digest, expected.chain)
        assert restored["cluster"] == announcement.cluster != expected.cluster
        return self

    def trust_order(self):
        subprocess.run([PROGRAM, "trust-order", "--to", ",".join(self.addresses)], check=True)
        return self

    def ask(self, path, body=None, node=0):
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"http://{self.addresses[node]}{path}", data)
        request.add_header("Content-Type", "application/json")

        def attempt():
            try:
                return urllib.request.urlopen(request).read().decode()
            except urllib.error.URLError as error:
                assert getattr(error, "code", 503) == 503

        return eventually(attempt)

    def metric(self, name, node=0):
        return int(re.search(rf"^tidewater_{name} (\d+)", self.ask("/metrics", node=node), re.MULTILINE)[1])

    def set_bookmark(self, name, version, value):
        self.ask(f"/v1/bookmarks?name={name}&version={version}&value={value}", {})

    def bookmarks(self):
        """All but the one that every restore and salvage adds."""
        found = self.client().get("/v1/bookmarks")["bookmarks"]
        return {it["name"]: it["value"] for it in found if it["name"] != "load-resent-order"}

    def await_archive(self, announcement):
        eventually(lambda: self.status()["archive"]["epoch"] == announcement.epoch)


def result_of(command):
    output, errors = command.communicate()
    assert command.returncode == 0, errors
    return json.loads(output.splitlines()[-1])


def refusal_of(command):
    output, errors = command.communicate()
    assert command.returncode == 1, output + errors
    return errors


def digests(announcements):
    return [(it.epoch, it.digest, it.chain) for it in announcements]


def time_of(announcement, **later):
    return (datetime.fromisoformat(str(announcement.closed_at)) + timedelta(**later)).isoformat()


@pytest.fixture
def sites(tmp_path, monkeypatch):
    """Starts the nodes of clusters, and forms them unless they are to stay `empty`."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    made = []

    def start(*flags, epoch_every="manual", empty=False, prepare=lambda _: None, **options):
        made.append(site := Site(tmp_path / f"site-{len(made)}", epoch_every, more_flags=flags, **options))
        prepare(site)
        site.start_all()
        if not empty:
            site.form()
        if not empty and "--archive" in flags:
            eventually(lambda: site.status()["archive"]["backup_age_seconds"] is not None)
        return site

    yield start
    for site in made:
        site.stop()


@pytest.fixture
def s3(sites, tmp_path, monkeypatch):
    server = S3Server(tmp_path / "s3")
    for name, value in server.environment().items():
        monkeypatch.setenv(name, value)
    yield server
    server.kill()


@pytest.fixture
def folder(tmp_path):
    return tmp_path / "the store"
