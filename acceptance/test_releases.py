"""The data folders and the Kafka progress of released programs open, whole, in today's.

`make_release.py` and `make_released_inputs.py` wrote the archives, and say what is in them.
"""

import contextlib
import json
import re
import subprocess
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path

import pytest
import tidewater
from broker import Broker, Topic
from cluster import PROGRAM, Cluster, eventually, free_ports
from make_released_inputs import alerts, answers, finish_epoch

RELEASES = Path(__file__).parent / "releases"
PRODUCERS = [f"--producer=links/{name}" for name in ("first", "steady", "early", "late", "kafka-links")]


class ReleasedCluster(Cluster):
    """Three unpacked folders, on new ports, and the links that they are known to hold."""

    def __init__(self, folder):
        self.folder, self.secure, self.port, self.processes = folder, False, free_ports(12), {}
        self.addresses = [f"127.0.0.1:{self.port + 2 * node}" for node in range(3)]
        ports, settings = iter(range(self.port, self.port + 12)), folder / "cluster.toml"
        settings.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda _: str(next(ports)), settings.read_text()))
        self.story = json.loads((folder / "story.json").read_text())

    def start(self, node, *flags):
        places = ["--config", self.folder / "cluster.toml", "--data", self.folder / f"data-{node}"]
        self.processes[node] = subprocess.Popen([PROGRAM, "node", "--id", str(node), *places, *flags])

    def formats(self):
        return [int((self.folder / f"data-{node}" / "owner").read_text().split()[1]) for node in range(3)]

    def put(self, batch_id, rows):
        """The epoch that the batch is in, or the code with which it is refused."""
        body = "from,to,delta\n" + "".join(f"{a},{b},{delta}\n" for a, b, delta in rows)
        url = f"http://{self.addresses[0]}/v1/inputs/links/batches/{batch_id}"
        request = urllib.request.Request(url, body.encode(), {"Content-Type": "text/csv"}, method="PUT")

        def attempt():
            try:
                return json.load(urllib.request.urlopen(request))
            except urllib.error.HTTPError as error:
                return error.code not in (429, 503) and json.load(error)

        reply = eventually(attempt)
        return reply.get("code") or reply["epoch"]

    def sums(self, epoch):
        sums = Counter()
        for batch in self.story["batches"]:
            for a, b, delta in batch["rows"] if batch["epoch"] <= epoch else []:
                sums[min(a, b), max(a, b)] += delta
        return sums

    def finish_epoch(self, rows):
        """Adds the rows, closes the epoch, and checks its digest."""
        client = self.client()
        epoch = client.status()["open_epoch"]
        assert self.put(f"today/{epoch}", rows) == epoch
        self.story["batches"].append({"id": f"today/{epoch}", "epoch": epoch, "rows": rows})
        client.close(epoch)
        assert client.wait_for(epoch).digest == digest(rings(self.sums(epoch)))
        return epoch


def rings(sums):
    parents = {}

    def find(account):
        while parents.setdefault(account, account) != account:
            parents[account] = account = parents[parents[account]]
        return account

    for link in (link for link, total in sums.items() if total > 0):
        low, high = sorted(map(find, link))
        parents[high] = low
    return {account: find(account) for account in parents}


def digest(rings):
    def mix(x):
        x = (x + 0x9E3779B97F4A7C15) % 2**64
        x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
        x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
        return x ^ x >> 31

    return f"{sum(mix(it) * (mix(ring) | 1) for it, ring in rings.items() if it != ring) % 2**64:016x}"


def extract(release, folder):
    subprocess.run(["tar", "-xf", RELEASES / f"{release}.tar.xz", "-C", folder], check=True)


def pass_off(folder):
    subprocess.run([Path(PROGRAM).parent / "examples" / "pass_off", *folder.glob("data-*")], check=True)


def migrate(folder, *flags, nodes="node-*"):
    """Returns the error, if there is one."""
    folders = ["--from", folder / "killed" / "data-0", *(folder / "salvaged").glob(nodes)]
    done = subprocess.run([f"{PROGRAM}-migrate", *folders, *flags], stderr=subprocess.PIPE, text=True)
    assert done.returncode == bool(done.stderr)
    return done.stderr


@pytest.fixture
def unpack(tmp_path):
    with contextlib.ExitStack() as stack:

        def unpack(moment):
            if moment == "salvaged":
                extract("format-11", tmp_path)
                for _ in range(2):
                    assert migrate(tmp_path, *PRODUCERS) == ""
                for path in [*tmp_path.glob("salvaged/node-*"), tmp_path / "killed" / "story.json"]:
                    path.rename(tmp_path / moment / path.name.replace("node", "data"))
            else:
                release, _, moment = moment.rpartition("/")
                extract(release or "format-15", tmp_path)
                pass_off(tmp_path / moment)
            cluster = ReleasedCluster(tmp_path / moment)
            stack.callback(cluster.stop)
            return cluster

        yield unpack


def check_history(cluster, first_remembered=1, is_recomputed=False):
    client, old = cluster.client(), cluster.story["announcements"][-250:]
    assert client.status()["cluster"] == old[0]["cluster"]
    for was, now in zip(old[1:], client.announcements(old[1]["epoch"], after=old[0]["chain"]), strict=False):
        for field in ("epoch", "digest", "chain", "batches", "changes"):
            assert getattr(now, field) == was[field]
        # The count of iterations may differ from one run of an epoch to the next.
        assert is_recomputed or now.iterations == was["iterations"]
    for batch in (it for it in cluster.story["batches"] if it["id"]):
        expected = "gone" if batch["epoch"] < first_remembered else batch["epoch"]
        assert cluster.put(batch["id"], batch["rows"]) == expected


def check_links(cluster, epoch):
    client, sums = cluster.client(), cluster.sums(epoch)
    expected = rings(sums)
    for account in (1, 2, 4050, 5000, *range(1000, 1020), *range(2**64 - 20, 2**64)):
        links, after = {}, ""
        while after is not None:
            page = client.get(f"/v1/accounts/{account}/links?epoch={epoch}&limit=10000{after}")
            links |= {int(it["to"]): it["sum"] for it in page["links"]}
            after = page["next"] and f"&after={page['next']}"
        assert links == {sum(link) - account: total for link, total in sums.items() if account in link and total > 0}
        ring = client.ring(account, epoch)
        members = sorted(it for it in expected if expected[it] == expected.get(account)) or [account]
        assert (ring.id, list(client.members(ring))) == (members[0], members)


def check_sums(cluster):
    """Brings every sum to 0 and then to 1, so that a digest shows any that was off, even below zero."""
    for goal in (0, 0, 1):  # The first epoch may be before one that has a batch pinned to it.
        gaps = {link: goal - total for link, total in cluster.sums(2**64).items()}
        cluster.finish_epoch([(*link, gap // abs(gap)) for link, gap in gaps.items() for _ in range(abs(gap))])


@pytest.mark.parametrize(
    ("moment", "written"),
    [("saved", 15), ("killed", 15), ("handed-over", 15), *((f"format-{it}/killed", it) for it in (16, 17, 18, 19))],
)
def test_a_stopped_cluster_is_upgraded_with_all_that_it_held(unpack, moment, written):
    cluster = unpack(moment)
    assert cluster.formats() == [written] * 3
    for node in (0, 1):
        cluster.start(node, "--upgrade")
    last_closed = cluster.story["open_epoch"] - 1
    assert cluster.client().wait_for(last_closed).digest == digest(rings(cluster.sums(last_closed)))
    check_history(cluster)
    assert cluster.put("early/0", [(8, 9, 1)]) == "batch-conflict"
    check_links(cluster, cluster.finish_epoch([(4049, 4050, -1), (2, 100_007, 1)]))

    # The third node has missed the upgrade, and a restart needs no flag.
    cluster.stop()
    for node in range(3):
        cluster.start(node)
    eventually(lambda: min(cluster.formats()) > 19)
    check_sums(cluster)
    check_history(cluster)


def test_links_that_a_release_stored_take_unlinks_limits_and_flags(unpack):
    cluster = unpack("killed")
    for node in range(3):
        cluster.start(node, "--upgrade")
    client, epoch = cluster.client(), cluster.finish_epoch([(7, 8, 1)]) + 1
    unlinked, *links = sorted(link for link, total in cluster.sums(epoch).items() if total > 0)
    client.send([unlinked], input="unlinks")
    client.send([("*", 2)], input="hub_limits")
    client.send([(4050, True)], input="flags")
    client.close(epoch)
    degrees = Counter(account for link in links for account in link)
    right = rings({link: 1 for link in links if max(map(degrees.get, link)) <= 2})
    assert max(degrees.values()) > 2 and client.wait_for(epoch).digest == digest(right)
    members = sorted(account for account, ring in right.items() if ring == right[4050])
    assert next(client.alerts(epoch)).rings["joined"].to_pylist() == [members[:1000]]


@pytest.mark.parametrize("release", ["format-16", "format-17", "format-18", "format-19"])
def test_text_ids_every_input_and_named_tokens_survive_an_upgrade(tmp_path, request, release):
    extract(f"{release}-inputs", tmp_path)
    pass_off(tmp_path)
    cluster = ReleasedCluster(tmp_path)
    cluster.secure, story = True, cluster.story
    request.addfinalizer(cluster.stop)
    for node in range(3):
        cluster.start(node, "--upgrade")
    admin, kept = cluster.client("admin"), cluster.client(token=story["tokens"]["kept"])
    for epoch, (expected_digest, expected) in enumerate(story["sequel"], story["open_epoch"]):
        assert all(expected.values())
        has_keys = "keyed_links" in expected
        assert finish_epoch(admin, epoch, has_keys=has_keys) == expected_digest
        assert answers(kept, epoch, has_keys) == expected
    assert [alerts(kept, it) for it in range(0, story["open_epoch"], 5)] == story["alerts"][::5]
    kept.send([("customer:new", True)], input="flags")
    with pytest.raises(tidewater.Refused):
        kept.send([("customer:new", "card:1", 1)], input="links")
    with pytest.raises(tidewater.Rejected) as refusal:
        cluster.client(token=story["tokens"]["revoked"]).status()
    assert refusal.value.status == 401


def test_folders_keep_their_format_if_the_new_program_is_started_by_mistake(unpack):
    cluster = unpack("killed")
    cluster.start(0)
    cluster.start(1)
    cluster.start(2, "--upgrade")  # A minority cannot ask for it.
    eventually(lambda: [process.poll() for process in cluster.processes.values()] == [1, 1, None])
    assert cluster.formats() == [15] * 3


def test_folders_of_format_11_are_migrated_with_all_that_they_held(unpack):
    cluster = unpack("salvaged")
    for node in range(3):
        cluster.start(node, "--upgrade")
    check_history(cluster, first_remembered=2**64, is_recomputed=True)
    rows = [(2, 100_007, 1)]
    cluster.client().send(rows)  # A new session is not taken for an old one.
    cluster.story["batches"].append({"epoch": cluster.story["open_epoch"], "rows": rows})
    check_links(cluster, cluster.finish_epoch([(4049, 4050, -1)]))
    check_sums(cluster)


def test_a_migration_that_is_refused_changes_nothing(tmp_path):
    def contents():
        return {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    extract("format-11", tmp_path)
    before, old = contents(), tmp_path / "killed"
    node = [PROGRAM, "node", "--id", "0", "--config", old / "cluster.toml", "--data", old / "data-0"]
    assert "knows 5 producers, and 4 are named" in migrate(tmp_path, *PRODUCERS[1:])
    assert "no batch from `links/erly`" in migrate(tmp_path, *PRODUCERS, "--producer=links/erly")
    assert "name all 3" in migrate(tmp_path, *PRODUCERS, nodes="node-[01]")
    assert "not fresh from" in migrate(tmp_path, *PRODUCERS, old / "data-1")
    assert contents() == before
    ReleasedCluster(old)
    assert "docs/migration.md" in subprocess.run(node, stderr=subprocess.PIPE, text=True).stderr


@pytest.mark.parametrize("moment", ["killed", "salvaged", *(f"format-{it}/killed" for it in (16, 17, 18, 19))])
def test_the_kafka_connector_goes_on_from_where_the_released_one_stopped(unpack, tmp_path, moment):
    cluster = unpack(moment)
    suffix, flags = ("2", ["--name", "links2", "--continue-from", "links"]) if moment == "salvaged" else ("", [])
    (tmp_path / "broker").mkdir()
    broker = Broker(tmp_path / "broker")
    (broker.folder / "data").rename(broker.folder / "blank")
    (tmp_path / "kafka").rename(broker.folder / "data")
    with contextlib.ExitStack() as stack:
        stack.callback(broker.kill)
        broker.start()
        for node in range(3):
            cluster.start(node, "--upgrade")
        for _ in range(3):
            epoch = cluster.finish_epoch([(7, 8, 1)])
        topic, client = stack.enter_context(contextlib.closing(Topic(broker, "links"))), cluster.client()
        old = [row for batch in cluster.story["batches"] if not batch["id"] for row in batch["rows"]]
        new = [(a, b, -delta) for a, b, delta in old[1:]]
        for partition in range(3):
            topic.write([b"%d,%d,%d" % row for row in new[partition::3]], partition=partition)
        new += cluster.story["unsent"]
        if moment == "salvaged":
            # The unsent round is read afresh, so its quoted record is no longer set aside.
            new.append((5000, 5999, 1))
        connector, applied = topic.connect(cluster, *flags), []

        def has_applied_all():
            assert connector.poll() is None
            client.close(epoch + len(applied) + 1)
            applied.append(client.wait_for(epoch + len(applied) + 1))
            return sum(it.changes for it in applied) >= len(new)

        eventually(has_applied_all)
        assert sum(it.changes for it in applied) == len(new)
        cluster.story["batches"].append({"epoch": epoch, "rows": new})
        assert applied[-1].digest == digest(rings(cluster.sums(epoch)))
        eventually(lambda: any(it["epoch"] == epoch for it in topic.read(f"{suffix}.announcements")))
        published = sorted({it["epoch"] for it in topic.read(f"{suffix}.announcements")})
        assert published == list(range(published[0], published[-1] + 1))
