"""Backups and the archive, in a folder and in a real S3 server, while nodes and the server are killed."""

import glob
import json
import os
import random
import re
import shutil
import subprocess
from collections import Counter
from datetime import datetime
from pathlib import Path
from types import SimpleNamespace

import pytest
import tomllib
from backup_sites import PAST_A_CHECKPOINT, digests, refusal_of, result_of, rows_of, time_of
from cluster import PROGRAM, eventually
from live_files import stored_bytes
from s3_server import KEY_ID, SECRET_KEY
from test_releases import rings

RELEASES = Path(__file__).parent / "releases"
# The store that `REPIN=1` writes again. Those of released formats are never touched.
UNRELEASED_STORE = RELEASES / "store-20.tar.xz"


def with_four_workers(site):
    settings = site.folder / "cluster.toml"
    settings.write_text(settings.read_text().replace("workers = 6", "workers = 4"))


@pytest.mark.parametrize("nodes", [1, 2, 5])
def test_a_backup_is_restored_on_any_number_of_nodes_and_goes_on_as_the_original_does(sites, s3, nodes):
    old = sites()
    last = old.pass_epochs(PAST_A_CHECKPOINT)[-1]
    assert old.status()["checkpoint"]
    backup = old.back_up(s3.url)
    assert (backup["epoch"], backup["digest"]) == (last.epoch, last.digest)

    new = sites(nodes=nodes, empty=True).restore(s3.url, last)
    account = rows_of(last.epoch)[0][0]
    assert new.client().ring(account, last.epoch) == old.client().ring(account, last.epoch)
    assert new.client().send(rows_of(7), batch_id=("steady", 7)) == 7
    new.stop()
    new.start_all().restore(s3.url, last)
    later = new.pass_epochs(PAST_A_CHECKPOINT)
    assert digests(later) == digests(old.pass_epochs(PAST_A_CHECKPOINT))

    new.back_up(s3.url)
    refusal = refusal_of((third := sites(empty=True)).begin_restore(s3.url))
    assert all(f"{s3.url}/{it.cluster} " in refusal for it in (last, later[-1]))
    third.restore(f"{s3.url}/{later[-1].cluster}", later[-1])


def test_each_node_reads_only_its_share_of_a_backup(sites, folder, capfd):
    last = (old := sites()).pass_epochs(30)[-1]
    old.back_up(folder.as_uri())
    sites(empty=True).restore(folder.as_uri(), last).pass_epochs(1)
    assert re.findall(r"restored files=(\d+) from_store=(\d+)", capfd.readouterr().err) == [("30", "10")] * 3


def test_a_backup_has_the_batches_and_bookmarks_of_its_epoch_and_none_that_came_later(sites, folder):
    old = sites()
    assert "nothing to back up" in refusal_of(old.begin_backup(folder.as_uri()))
    old.client().send([(9001, 9002, 1)], epoch=2, batch_id=("vouched-for", 0))
    old.set_bookmark("moved", 1, "early")
    old.set_bookmark("deleted", 1, "early")
    old.client().send([(9003, 9004, 1)], epoch=2, batch_id=("ahead", 0))
    [last] = old.pass_epochs(1)
    old.client().send([(9005, 9006, 1)], batch_id=("late", 0))
    for name, version, value in [("moved", 2, "late"), ("moved", 3, "later"), ("deleted", 2, ""), ("new", 1, "late")]:
        old.set_bookmark(name, version, value)
    old.back_up(folder.as_uri())

    new = sites(empty=True).restore(folder.as_uri(), last)
    assert new.bookmarks() == {"moved": "early", "deleted": "early"}
    client = new.client()
    assert client.send([(9005, 9006, 1), (9006, 9007, 1)], batch_id=("late", 0)) == 1
    client.close(1)
    client.close(2)
    assert [client.ring(account, client.wait_for(2).epoch).size for account in (9001, 9003, 9005)] == [2, 1, 3]


def test_a_later_backup_copies_only_what_is_new_and_needs_the_admin_token(sites, folder):
    old, url = sites(secure=True), folder.as_uri()
    old.pass_epochs(PAST_A_CHECKPOINT)
    eventually(lambda: old.status()["checkpoint"])
    assert "admin.token" in refusal_of(old.begin_backup(url, role="write"))
    checkpoint = old.status()["checkpoint"]
    first = old.back_up(url)
    written = {file: file.stat().st_mtime_ns for file in folder.glob("*/blobs/*")}
    # A checkpoint that is sealed between two backups is new too, so that pair would show nothing.
    for _ in range(3):
        [last] = old.pass_epochs(1)
        second = old.back_up(url)
        if checkpoint == (checkpoint := old.status()["checkpoint"]):
            break
        old.back_up(url)
    assert first["new_bytes"] == first["bytes"] and 0 < second["new_bytes"] < second["bytes"] / 2
    assert written == {file: file.stat().st_mtime_ns for file in written}
    assert (folder / last.cluster).stat().st_mode & 0o077 == 0
    sites(secure=True, empty=True).restore(url, last)


def test_a_backup_with_any_file_damaged_or_missing_is_refused_by_that_files_name(sites, folder):
    old, url = sites(), folder.as_uri()
    last = old.pass_epochs(3)[-1]
    old.back_up(url)
    # A cluster that is told its settings needs no record of the old ones, and the folder's name gives the id.
    new = sites(empty=True)
    files = [file for file in folder.rglob("*") if file.is_file() and file.name not in ("settings", "cluster")]
    assert len(files) == 5
    for file, other in zip(files, files[1:] + files[:1], strict=True):
        sound = file.read_bytes()
        for damaged in [sound[:20] + bytes([sound[20] ^ 1]) + sound[21:], sound[:-1], b"", other.read_bytes(), None]:
            file.unlink() if damaged is None else file.write_bytes(damaged)
            assert f"{file.as_uri()} is " in refusal_of(new.begin_restore(url))
        file.write_bytes(sound)
    assert "no finished backup" in refusal_of(new.begin_restore(f"{url}/elsewhere"))
    assert "is not a time" in refusal_of(new.begin_restore(url, at="Tuesday"))
    assert "nothing was restored" in refusal_of(old.begin_restore(url))
    new.restore(url, last)


def test_a_checkpoint_is_not_restored_for_another_number_of_workers(sites, folder):
    old, url = sites(), folder.as_uri()
    old.pass_epochs(PAST_A_CHECKPOINT)
    old.back_up(url)
    assert "`--workers 6`" in refusal_of(sites(empty=True, prepare=with_four_workers).begin_restore(url))


def test_export_and_load_give_the_same_digest_with_another_number_of_workers(sites, tmp_path):
    old, new, file = sites(), sites(prepare=with_four_workers), tmp_path / "links.parquet"
    last = old.pass_epochs(5)[-1]
    subprocess.run([PROGRAM, "export", "links", "--out", file, "--to", old.addresses[0]], check=True)
    subprocess.run([PROGRAM, "load", file, "--to", new.addresses[0]], check=True)
    new.client().close(epoch := new.status()["open_epoch"])
    assert new.client().wait_for(epoch).digest == last.digest


def test_a_backup_keeps_its_epoch_while_checkpoints_trim_it_and_another_node_is_killed(sites, s3):
    old = sites()
    last = old.pass_epochs(PAST_A_CHECKPOINT)[-1]
    s3.pause()
    path = "/v1/backups/" + str(json.loads(old.ask("/v1/backups", {"url": s3.url}))["id"])
    old.kill(1)
    old.pass_epochs(PAST_A_CHECKPOINT)
    assert old.status()["checkpoint"]["epoch"] > last.epoch and old.client().get(path)["state"] == "running"
    s3.resume()
    eventually(lambda: old.client().get(path)["state"] != "running")
    sites(empty=True).restore(s3.url, last).pass_epochs(1)


def test_a_backup_that_was_offered_to_no_other_node_outlasts_the_killing_of_its_own(sites, s3):
    [last] = (old := sites(nodes=1)).pass_epochs(1)
    s3.pause()
    backup = old.begin_backup(s3.url)
    eventually(s3.has_unread_request)
    old.stop()
    old.start_all()
    s3.resume()
    assert "begins again" in backup.stderr.readline()
    assert result_of(backup)["digest"] == last.digest


def test_a_backup_and_a_restore_both_outlast_the_killing_of_every_node(sites, s3, capfd):
    old = sites()
    last = old.pass_epochs(PAST_A_CHECKPOINT)[-1]
    s3.pause()
    backup = old.begin_backup(s3.url)
    eventually(lambda: s3.has_unread_request() and "offered a backup" in capfd.readouterr().err)
    old.stop()
    old.start_all()
    s3.resume()
    assert "begins again" in backup.stderr.readline()
    assert result_of(backup)["digest"] == last.digest

    new = sites(nodes=5, empty=True)
    s3.pause()
    restore = new.begin_restore(s3.url)
    eventually(s3.has_unread_request)
    new.stop()
    new.start_all()
    s3.resume()
    # Again at each later stage: the first folder is begun, is whole, and has been taken up.
    for sign in ["tidewater-restoring", "tidewater-restoring/cluster", "tidewater-fragments/*.segment"]:
        while not glob.glob(f"data-*/{sign}", root_dir=new.folder) and restore.poll() is None:
            pass
        restore.kill()
        new.stop()
        restore.communicate()
        restore = new.start_all().begin_restore(s3.url)
    result_of(restore)
    new.restore(s3.url, last)
    new.kill(0)
    new.kill(1)
    assert digests(new.pass_epochs(3)) == digests(old.pass_epochs(3))


def test_credentials_that_are_wrong_or_absent_are_explained_and_never_repeated(sites, s3, monkeypatch, capfd):
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY + "-mistyped")
    site = sites()
    site.pass_epochs(1)
    said = refusal_of(site.begin_backup(s3.url))
    assert "403" in said
    said += refusal_of(site.begin_backup(f"s3://{KEY_ID}:{SECRET_KEY}@bucket"))
    site.stop()
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    assert "no credentials for S3" in refusal_of(site.start_all().begin_backup(s3.url))
    site.stop()
    stored = stored_bytes(site.folder, "data-*/tidewater-log/*")
    assert s3.url.encode() in stored
    for secret in (KEY_ID, SECRET_KEY):
        assert secret not in (said := said + "".join(capfd.readouterr())) and secret.encode() not in stored


def test_the_archive_gives_the_last_epoch_that_closed_by_any_time(sites, s3):
    old, history = sites("--archive", s3.url, keep="0s"), []
    for node in range(3):
        old.set_bookmark("place", node + 1, len(history))
        old.kill(node)
        history += old.pass_epochs(150)
        old.start(node)
        eventually(lambda: all(it["state"] == "up" for it in old.status()["nodes"]))
    old.stop()
    history += old.start_all().pass_epochs(2)
    old.await_archive(history[-1])
    assert old.status()["archive"]["gaps"] == 0
    old.stop()

    for epoch in [0, 149, 150, 449]:
        new = sites(nodes=2, empty=True).restore(s3.url, history[epoch], time_of(history[epoch + 1], milliseconds=-1))
        assert new.bookmarks() == {"place": str(epoch // 150 * 150)}
        assert digests(new.pass_epochs(2)) == digests(history[epoch + 1 : epoch + 3])
        new.stop()
    sites(empty=True).restore(s3.url, history[77], time_of(history[77]))
    new = sites(empty=True)
    assert "no announced epoch" in refusal_of(new.begin_restore(s3.url, time_of(history[0], milliseconds=-1)))
    assert "ends or has a gap after epoch 451" in refusal_of(new.begin_restore(s3.url, time_of(history[-1], hours=1)))
    new.restore(s3.url, history[-1])


def test_an_unreachable_store_raises_an_alert_delays_no_epoch_and_is_caught_up_with(sites, s3):
    old = sites("--archive", s3.url)
    old.await_archive(old.pass_epochs(1)[0])
    s3.kill()
    history = old.pass_epochs(PAST_A_CHECKPOINT)
    eventually(lambda: f"{s3.url}/" in (old.status()["warning"] or ""))
    eventually(lambda: all(old.metric("archive_failing", node) for node in range(3)))
    history += old.pass_epochs(1)
    assert old.status()["archive"]["epoch"] == 0 and old.status()["checkpoint"]
    s3.start()
    old.await_archive(history[-1])
    eventually(lambda: old.status()["warning"] is None and old.metric("archive_failing") == 0)
    sites(empty=True).restore(s3.url, history[50], time_of(history[50]))


@pytest.fixture
def small_disks():
    """Gives each node of a site about 40 MB for fragments."""
    mounted = []

    def mount(site, nodes=(0, 1, 2)):
        for node in nodes:
            (data := site.folder / f"data-{node}").mkdir()
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=180m", "tmpfs", data], check=False).returncode:
                pytest.skip("only root can mount a small disk")
            mounted.append(data)

    yield mount
    for data in mounted:
        subprocess.run(["umount", "--lazy", data], check=True)


def test_a_long_outage_leaves_a_gap_rather_than_fill_the_disks_and_the_gap_is_refused(sites, s3, small_disks):
    old = sites("--archive", s3.url, prepare=small_disks)
    before = old.pass_epochs(2)
    old.await_archive(before[-1])
    s3.pause()
    during, client = old.pass_epochs(2), old.client()
    backup = old.begin_backup(s3.url + "-by-hand")
    noise = [(random.getrandbits(63), random.getrandbits(63)) for _ in range(10)] * 2000
    while old.metric("archive_gaps") == 0:
        client.close(client.send([(*link, delta) for link in noise for delta in (1, -1)]))
    assert "too little room" in refusal_of(backup)
    assert "the archive is failing" in old.status()["warning"]
    s3.resume()
    eventually(lambda: old.status()["archive"]["epoch"])
    after = old.pass_epochs(2)
    old.await_archive(after[-1])

    new = sites(empty=True)
    assert "has a gap after epoch 1" in refusal_of(new.begin_restore(s3.url, time_of(during[-1])))
    new.restore(s3.url, before[0], time_of(before[0]))
    sites(empty=True).restore(s3.url, after[0], time_of(after[0]))


def test_an_outage_leaves_a_gap_before_it_fills_the_smallest_disk(sites, s3, small_disks):
    # The keeper is the first node that does not lead, and so is never this one.
    old = sites("--archive", s3.url, prepare=lambda site: small_disks(site, [2]))
    s3.kill()
    eventually(lambda: old.metric("archive_lag_seconds") >= 10)
    client, room = old.client(), old.metric("disk_room_bytes", 2)
    noise = [(random.getrandbits(63), random.getrandbits(63)) for _ in range(10)] * 2000
    while old.metric("archive_gaps") == 0 and old.metric("disk_room_bytes", 2) > room / 4:
        client.close(client.send([(*link, delta) for link in noise for delta in (1, -1)]))
    old.pass_epochs(PAST_A_CHECKPOINT)
    eventually(lambda: old.metric("archive_gaps"), 30)


def test_an_archive_that_lacks_a_file_is_refused_and_not_restored_to_an_earlier_epoch(sites, folder):
    old, url = sites("--archive", folder.as_uri()), folder.as_uri()
    for _ in range(3):
        old.await_archive(last := old.pass_epochs(1)[0])
    old.stop()
    new = sites(empty=True)
    for file in [min(folder.rglob("*.log")), max(folder.rglob("*.input"))]:
        aside = file.rename(folder / "aside")
        assert f"{file.as_uri()} is missing" in refusal_of(new.begin_restore(url))
        aside.rename(file)
    new.restore(url, last)


def test_an_archive_that_is_deleted_begins_again_with_a_backup(sites, folder):
    old = sites("--archive", folder.as_uri())
    old.await_archive(old.pass_epochs(1)[0])
    shutil.move(folder, folder.with_name("gone"))
    eventually(lambda: old.metric("archive_gaps"))
    old.await_archive(last := old.pass_epochs(1)[0])
    sites(empty=True).restore(folder.as_uri(), last)


def test_the_archive_deletes_only_what_is_older_than_it_is_to_keep(sites, folder):
    url = folder.as_uri()
    old = sites("--archive", url, "--archive-keep", "6s", "--backup-every", "2s")
    history = old.pass_epochs(2)
    old.await_archive(history[-1])
    first_log = min(folder.rglob("*.log"))
    while first_log.exists() or time_of(history[-1]) < time_of(history[1], seconds=14):
        history += old.pass_epochs(1)
    old.await_archive(history[-1])
    old.stop()
    new = sites(empty=True)
    assert "the oldest epoch in" in refusal_of(new.begin_restore(url, time_of(history[0])))
    latest = max(int(file.name.split("_")[1]) for file in folder.glob("*/backups/*")) / 1000
    kept = [it for it in history if datetime.fromisoformat(time_of(it)).timestamp() >= latest - 6] or history[-1:]
    new.restore(url, kept[0], time_of(kept[0])).pass_epochs(1)


@pytest.mark.parametrize("read", [0, 2])
def test_the_kafka_connector_sends_a_restored_cluster_what_it_lacks_and_nothing_twice(sites, folder, topic, read):
    def sums(site):
        client = site.client()
        client.close(epoch := client.status()["open_epoch"])
        links = client.get(f"/v1/accounts/0/links?epoch={client.wait_for(epoch).epoch}")["links"]
        return {int(link["to"]): link["sum"] for link in links}

    topic.connect(old := sites())
    assert sums(old) == {}
    for leaf in range(1, 5):
        if leaf == read + 1:
            old.back_up(folder.as_uri())
        topic.write([b"0,%d,1" % leaf])
        eventually(lambda leaf=leaf: leaf in sums(old))
    topic.disconnect()
    result_of((new := sites(empty=True)).begin_restore(folder.as_uri()))
    assert sums(new) == dict.fromkeys(range(1, read + 1), 1)
    topic.write([b"0,5,1"])
    topic.connect(new)
    eventually(lambda: 5 in sums(new))
    assert sums(new) == dict.fromkeys(range(1, 6), 1)


def test_the_kafka_connector_writes_the_alerts_that_a_restored_cluster_raised_before_it_came(sites, folder, topic):
    def flag(site, *accounts):
        client = site.client()
        for account in accounts:
            client.close(epoch := client.send([(account, True)], input="flags"))
            client.wait_for(epoch)

    def is_linked(site):
        client = site.client()
        client.close(epoch := client.status()["open_epoch"])
        return client.ring(100, client.wait_for(epoch).epoch).size == 2

    def alerted():
        return [None if "withdrawn" in alert else int(alert["ring"]) for alert in topic.alerts()]

    topic.connect(old := sites(), "--alerts")
    # The connector knows a restored cluster by a batch of its own.
    topic.write([b"100,101,1"])
    eventually(lambda: is_linked(old))
    flag(old, 1, 2)
    old.back_up(folder.as_uri())
    flag(old, 3, 4, 5)
    eventually(lambda: 5 in alerted())
    topic.disconnect()
    result_of((new := sites(empty=True)).begin_restore(folder.as_uri()))
    flag(new, 6, 7, 8, 9)
    topic.connect(new, "--alerts")
    eventually(lambda: 9 in alerted())
    assert alerted() == [1, 2, 3, 4, 5, None, 6, 7, 8, 9]


def test_a_store_that_hangs_holds_up_no_backup_to_another_once_its_own_has_ended(sites, s3, folder):
    old = sites()
    last = old.pass_epochs(30)[-1]
    s3.pause()
    for prefix in range(4):
        old.ask("/v1/backups", {"url": f"{s3.url}/{prefix}"})
    old.kill(0)
    old.start(0)
    assert old.begin_backup(folder.as_uri()).wait(timeout=60) == 0
    sites(empty=True).restore(folder.as_uri(), last)


def test_a_cluster_that_grows_from_one_node_goes_on_with_its_archive(sites, folder, tmp_path):
    old = sites("--archive", folder.as_uri(), "--archive-keep", "30d", nodes=1)
    old.stop()
    subprocess.run([PROGRAM, "grow", old.folder, old.folder / "data-0", tmp_path / "grown", "--nodes", "3"], check=True)
    before, after = (tomllib.loads((it / "cluster.toml").read_text()) for it in (old.folder, tmp_path / "grown"))
    assert after["archive"] == before["archive"]


def pin_store(sites, folder):
    """Has an archive from before the first epoch, and a later backup with a checkpoint."""
    old = sites("--archive", folder.as_uri())
    old.set_bookmark("pinned", 1, "for-good")
    history = old.pass_epochs(PAST_A_CHECKPOINT)
    eventually(lambda: old.status()["checkpoint"])
    old.back_up(folder.as_uri())
    history += old.pass_epochs(5)
    old.await_archive(history[-1])
    old.stop()
    fields = ["cluster", "epoch", "digest", "chain", "closed_at"]
    story = [{field: getattr(it, field) for field in fields} for it in history]
    (folder / "story.json").write_text(json.dumps(story, default=str))
    subprocess.run(["tar", "-cJf", UNRELEASED_STORE, "--owner=0", "--group=0", "-C", folder, "."], check=True)


def test_the_pinned_stores_of_this_format_and_every_earlier_one_are_restored(sites, tmp_path):
    if os.environ.get("REPIN"):
        pin_store(sites, tmp_path / "pinned")
    for pinned in {RELEASES / "store-16.tar.xz", *RELEASES.glob("store-*.tar.xz")}:
        print(f"If {pinned.name} is of a format that is not released, see docs/formats.md for how to write it again.")
        (folder := tmp_path / pinned.stem).mkdir()
        subprocess.run(["tar", "-xf", pinned, "-C", folder], check=True)
        history = [SimpleNamespace(**it) for it in json.loads((folder / "story.json").read_text())]
        for epoch in [20, PAST_A_CHECKPOINT + 2]:
            new = sites(empty=True).restore(folder.as_uri(), history[epoch], time_of(history[epoch]))
            assert new.bookmarks() == {"pinned": "for-good"}
            assert new.client().send(rows_of(7), batch_id=("steady", 7)) == 7
            assert digests(new.pass_epochs(2)) == digests(history[epoch + 1 : epoch + 3])


def pin_backup_at_a_checkpoint(sites, folder, archive):
    old = sites()
    last = old.pass_epochs(121)[-1]
    eventually(lambda: (old.status()["checkpoint"] or {}).get("epoch") == last.epoch)
    old.back_up(folder.as_uri())
    story = {field: getattr(last, field) for field in ("cluster", "epoch", "digest", "chain")}
    (folder / "story.json").write_text(json.dumps(story))
    subprocess.run(["tar", "-cJf", archive, "--owner=0", "--group=0", "-C", folder, "."], check=True)


def test_a_released_checkpoints_own_epoch_can_be_read_before_any_other_is_computed(sites, tmp_path):
    """Release 0.5 wrote the archive, as `TIDEWATER_PROGRAM` with `PIN_RELEASED=1`."""
    archive = RELEASES / "format-18-backup-at-a-checkpoint.tar.xz"
    if os.environ.get("PIN_RELEASED"):
        pin_backup_at_a_checkpoint(sites, tmp_path / "pinned", archive)
    (folder := tmp_path / "store").mkdir()
    subprocess.run(["tar", "-xf", archive, "-C", folder], check=True)
    saved = SimpleNamespace(**json.loads((folder / "story.json").read_text()))
    new = sites(empty=True).restore(folder.as_uri(), saved)
    assert new.status()["checkpoint"]["epoch"] == saved.epoch
    sums, outputs = Counter(), []
    for epoch in range(saved.epoch + 1):
        for a, b, delta in rows_of(epoch):
            sums[a, b] += delta
        outputs.append({account: ring for account, ring in rings(sums).items() if account != ring})
    client = new.client()
    for account, ring in list(outputs[-1].items())[::200]:
        assert client.ring(account, saved.epoch).id == ring
    feed = [line.split(",") for line in new.ask(f"/v1/epochs/{saved.epoch}/changes").splitlines()[1:]]
    renames, moves = ({int(a): int(b) for kind, a, b in feed if kind == it} for it in ("rename", "move"))
    folded = {account: renames.get(ring, ring) for account, ring in outputs[-2].items()} | renames | moves
    assert moves and {account: ring for account, ring in folded.items() if account != ring} == outputs[-1]
