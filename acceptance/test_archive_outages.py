"""An archive keeps its epochs though the store is unreachable as it begins, changes build or moves."""

import json
import re
import shutil
import subprocess
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from backup_sites import PAST_A_CHECKPOINT, Site, time_of
from cluster import PROGRAM, eventually
from s3_server import SECRET_KEY, S3Server

Sites = Callable[..., Site]


class Mountable:
    """A store whose folder can be taken away, or put back, in one step."""

    def __init__(self, parent: Path) -> None:
        self.parent, self.path = parent, parent / "mount" / "rings"
        self.url = self.path.as_uri()
        (parent / "volume").mkdir()
        (parent / "no-folder").touch()
        self.mount()

    def mount(self, name: str = "volume") -> None:
        (self.parent / "link").symlink_to(name)
        (self.parent / "link").replace(self.parent / "mount")

    def unmount(self) -> None:
        self.mount("no-folder")


def upgrade(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    """Restarts the nodes with another build of the same program."""
    with open(new := shutil.copy(PROGRAM, site.folder / "new-build"), "ab") as file:
        file.write(b"\0")
    subprocess.run([new, "upgrade", "--keep-open", site.folder], check=True)
    site.stop()
    monkeypatch.setattr("cluster.PROGRAM", new)
    eventually(lambda: site.start_all().status()["job_since"])


def await_deferred_backup(log: pytest.CaptureFixture[str]) -> None:
    eventually(lambda: "deferred a backup" in log.readouterr().err)


def await_backups(folder: Path, count: int) -> None:
    eventually(lambda: sum("#" not in it.name for it in folder.glob("*/backups/[0-9]*")) >= count)


def move_archive(site: Site, old: Path, new: Path) -> None:
    site.stop()
    config = site.folder / "cluster.toml"
    config.write_text(config.read_text().replace(old.as_uri(), new.as_uri()))


def test_an_archive_that_begins_without_its_store_gives_every_epoch_once_that_is_mended(
    sites: Sites, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    (store := tmp_path / "store").touch()
    (old := sites("--archive", store.as_uri(), empty=True)).form()
    await_deferred_backup(capfd)
    history = old.pass_epochs(PAST_A_CHECKPOINT)
    eventually(lambda: old.status()["checkpoint"])
    old.back_up((tmp_path / "elsewhere").as_uri())
    store.unlink()
    await_backups(store, 2)
    # An epoch that no backup holds shows that the log has caught up too.
    old.await_archive(old.pass_epochs(1)[0])
    for epoch in (history[0], history[70]):
        sites(nodes=1, empty=True).restore(store.as_uri(), epoch, time_of(epoch))


def test_a_change_of_build_without_the_store_loses_no_epoch_once_that_is_mended(
    sites: Sites, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capfd: pytest.CaptureFixture[str]
) -> None:
    store = Mountable(tmp_path)
    old = sites("--archive", store.url, nodes=1)
    old.await_archive(old.pass_epochs(2)[-1])
    old.stop()
    store.unmount()
    upgrade(old.start_all(), monkeypatch)
    await_deferred_backup(capfd)
    during = old.pass_epochs(PAST_A_CHECKPOINT)[3]
    store.mount()
    await_backups(store.path, 3)
    old.await_archive(old.pass_epochs(1)[0])
    sites(nodes=1, empty=True).restore(store.url, during, time_of(during))


@pytest.mark.parametrize("is_mended", [True, False])
def test_an_archive_that_moves_leaves_its_last_epochs_in_the_old_store_or_counts_a_gap(
    sites: Sites, tmp_path: Path, is_mended: bool
) -> None:
    store, new = Mountable(tmp_path), tmp_path / "new"
    old = sites("--archive", store.url, nodes=1)
    old.stop()
    store.unmount()
    pending = old.start_all().pass_epochs(4)[1]
    move_archive(old, store.path, new)
    if is_mended:
        store.mount()
    old.start_all()
    await_backups(new, 1)
    assert old.status()["archive"]["gaps"] == (0 if is_mended else 1)
    if is_mended:
        sites(nodes=1, empty=True).restore(store.url, pending, time_of(pending))


def test_an_archive_that_once_had_a_gap_keeps_its_epochs_if_it_moves_to_an_unreachable_store(
    sites: Sites, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    old = sites("--archive", (first := tmp_path / "first").as_uri(), nodes=1)
    old.await_archive(old.pass_epochs(1)[0])
    min(first.rglob("*.input")).unlink()
    eventually(lambda: old.status()["archive"]["gaps"])
    old.await_archive(old.pass_epochs(1)[0])
    (new := tmp_path / "new").touch()
    move_archive(old, first, new)
    old.start_all()
    await_deferred_backup(capfd)
    during = old.pass_epochs(4)[1]
    new.unlink()
    await_backups(new, 2)
    old.await_archive(old.pass_epochs(1)[0])
    sites(nodes=1, empty=True).restore(new.as_uri(), during, time_of(during))


def test_a_restart_loses_no_epoch_that_waited_for_an_archives_first_backup(
    sites: Sites, tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    (store := tmp_path / "store").touch()
    (old := sites("--archive", store.as_uri(), nodes=1, empty=True)).form()
    await_deferred_backup(capfd)
    first, *_, last = old.pass_epochs(3)
    old.stop()
    store.unlink()
    old.start_all().await_archive(last)
    sites(nodes=1, empty=True).restore(store.as_uri(), first, time_of(first))


def test_a_builds_first_backup_outlasts_a_store_that_answers_but_takes_no_blob(
    sites: Sites, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old = sites("--archive", (store := tmp_path / "store").as_uri(), nodes=1)
    old.await_archive(old.pass_epochs(2)[-1])
    old.stop()
    blobs = next(store.iterdir()) / "blobs"
    assert not blobs.exists()
    blobs.touch()
    upgrade(old.start_all(), monkeypatch)
    eventually(lambda: old.status()["archive"]["trouble"])
    _, _, _, during, *_, last = old.pass_epochs(PAST_A_CHECKPOINT)
    blobs.unlink()
    old.await_archive(last)
    sites(nodes=1, empty=True).restore(store.as_uri(), during, time_of(during))


@pytest.mark.parametrize("fault", ["gone for good", "mended last"])
def test_other_nodes_finish_the_first_backup_that_a_keeper_deferred(
    sites: Sites, s3: S3Server, monkeypatch: pytest.MonkeyPatch, capfd: pytest.CaptureFixture[str], fault: str
) -> None:
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
    (old := sites("--archive", s3.url, empty=True)).form()
    await_deferred_backup(capfd)
    keeper = int(eventually(lambda: re.match(r"node (\d)", old.status()["archive"]["trouble"]))[1])
    history = old.pass_epochs(PAST_A_CHECKPOINT)
    eventually(lambda: old.status()["checkpoint"])
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
    for node in {0, 1, 2} - {keeper}:
        old.kill(node)
        old.start(node)
        old.ask("/readyz", node=node)
    if fault == "gone for good":
        old.kill(keeper)
    old.await_archive(history[-1])
    sites(nodes=1, empty=True).restore(s3.url, history[0], time_of(history[0]))


def test_a_backup_is_made_though_the_node_that_is_asked_cannot_use_the_store(
    sites: Sites, s3: S3Server, monkeypatch: pytest.MonkeyPatch
) -> None:
    [announced] = (site := sites()).pass_epochs(1)
    site.kill(2)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
    site.start(2)
    site.ask("/readyz", node=2)
    path = f"/v1/backups/{json.loads(site.ask('/v1/backups', {'url': s3.url}, node=2))['id']}"
    eventually(lambda: site.client().get(path)["state"] != "running")
    assert site.client().get(path)["state"] == "finished"
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_KEY)
    sites(nodes=1, empty=True).restore(s3.url, announced)


def test_an_upgrade_keeps_the_look_ups_and_feeds_of_the_epochs_before_it(
    sites: Sites, monkeypatch: pytest.MonkeyPatch
) -> None:
    (site := sites(nodes=1)).pass_epochs(3)
    paths = ["/v1/accounts/7?epoch=0", "/v1/accounts/7?epoch=2", "/v1/rings?epoch=1"]

    def rows(path: str) -> list[list[str]]:
        return [it.split(",") for it in site.ask(path).splitlines()[1:]]

    def rings(epoch: int) -> dict[str, str]:
        return {it[0]: it[1] for it in rows(f"/v1/outputs/rings?epoch={epoch}") if it[0] != it[1]}

    def read() -> list[object]:
        # Two requests may give a feed different rows, so it is judged by where it leads.
        feed, old, new = rows("/v1/epochs/1/changes"), rings(0), rings(1)
        renamed = {subject: ring for kind, subject, ring in feed if kind == "rename"}
        members = {it: it for it in renamed} | old
        followed = {it: renamed.get(ring, ring) for it, ring in members.items()}
        followed |= {subject: ring for kind, subject, ring in feed if kind == "move"}
        assert {it: ring for it, ring in followed.items() if it != ring} == new != old
        return [old, new, *(site.ask(it) for it in paths)]

    before = read()
    upgrade(site, monkeypatch)
    assert json.loads(site.ask("/v1/accounts/7"))["epoch"] == 2
    site.pass_epochs(1)
    assert read() == before and site.status()["oldest_epoch"] == 0


def test_a_backup_is_made_though_the_node_that_is_asked_can_only_read_the_store(
    sites: Sites, s3: S3Server, monkeypatch: pytest.MonkeyPatch
) -> None:
    class EmptyAndReadOnly(BaseHTTPRequestHandler):
        def do_HEAD(self) -> None:
            self.send_error(404)

        def do_PUT(self) -> None:
            self.rfile.read(int(self.headers["content-length"]))
            self.send_error(403)

        do_GET = do_HEAD

    (site := sites()).pass_epochs(1)
    site.kill(2)
    with ThreadingHTTPServer(("127.0.0.1", 0), EmptyAndReadOnly) as store:
        threading.Thread(target=store.serve_forever, daemon=True).start()
        monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{store.server_port}")
        site.start(2)
        site.ask("/readyz", node=2)
        path = f"/v1/backups/{json.loads(site.ask('/v1/backups', {'url': s3.url}, node=2))['id']}"
        eventually(lambda: site.client().get(path)["state"] != "running")
        store.shutdown()
    assert site.client().get(path)["state"] == "finished"
