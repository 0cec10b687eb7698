"""A restore gives what was asked for, and `status` tells the truth, whatever clocks, disks and stores do."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest
import tidewater
from backup_sites import Site, refusal_of, result_of, time_of
from cluster import eventually
from s3_server import S3Server

CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t which, struct timespec *out) {
    long failed = syscall(SYS_clock_gettime, which, out);
    if (!failed && which == CLOCK_REALTIME && !access(SWITCH, F_OK)) out->tv_sec += 365 * 86400;
    return failed;
}"""


@pytest.fixture
def a_year_ahead(tmp_path, monkeypatch):
    """The nodes' clocks are a year ahead while this file exists."""
    switch, library = tmp_path / "ahead", tmp_path / "clock.so"
    command = ["cc", "-shared", "-fPIC", f'-DSWITCH="{switch}"', "-o", library, "-x", "c", "-"]
    subprocess.run(command, input=CLOCK, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    return switch


def leap_unseen(site: Site, switch: Path) -> None:
    """A node would keep its own time, unless its machine is rebooted, which voids its note."""
    site.kill(0)
    (site.folder / "data-0" / "tidewater-clock").unlink(missing_ok=True)
    switch.touch()
    site.start(0)


def confirm_the_clock(site: Site) -> None:
    site.client().close(site.status()["open_epoch"], at="now")


def days_of_backups(folder):
    """How many days after the first each backup began, in the order of the log."""
    taken = [int(file.name.split("_")[1]) for file in sorted(folder.glob("*/backups/*"))]
    return [round((it - taken[0]) / 86_400_000) for it in taken]


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def test_the_latest_backup_is_the_last_in_the_log_though_the_clocks_were_set_back(a_year_ahead, sites, folder):
    old, url = sites(nodes=1), folder.as_uri()
    old.pass_epochs(1)
    old.back_up(url)
    leap_unseen(old, a_year_ahead)
    eventually(lambda: old.back_up(url) and days_of_backups(folder)[-1] == 365)
    a_year_ahead.unlink()
    eventually(lambda: old.back_up(url) and days_of_backups(folder)[-1] == 0)
    confirm_the_clock(old)
    [last] = old.pass_epochs(1)
    old.back_up(url)
    sites(nodes=1, empty=True).restore(url, last)


def test_a_clock_that_jumps_expires_nothing(a_year_ahead, sites, folder):
    old = sites("--archive", folder.as_uri(), "--backup-every", "1s", nodes=1)
    first, _ = old.pass_epochs(2)
    before = set(folder.glob("*/backups/*"))
    a_year_ahead.touch()
    eventually(lambda: len(set(folder.glob("*/backups/*")) - before) >= 4, 30)
    a_year_ahead.unlink()
    eventually(lambda: "clocks" not in (old.status()["warning"] or ""))
    leap_unseen(old, a_year_ahead)
    eventually(lambda: days_of_backups(folder).count(365) >= 3, 30)
    a_year_ahead.unlink()
    eventually(lambda: days_of_backups(folder)[-2:] == [0, 0])
    confirm_the_clock(old)
    old.await_archive(last := old.pass_epochs(1)[0])
    assert min(before).exists()
    sites(nodes=1, empty=True).restore(folder.as_uri(), last)
    sites(nodes=1, empty=True).restore(folder.as_uri(), first, time_of(first))


def test_a_backup_that_is_named_is_restored_without_the_archive_that_follows_it(sites, folder):
    old = sites("--archive", folder.as_uri(), nodes=1)
    [named] = old.pass_epochs(1)
    old.back_up(folder.as_uri())
    old.await_archive(later := old.pass_epochs(2)[-1])
    manifest = max(folder.glob("*/backups/*")).as_uri()
    sites(nodes=2, empty=True).restore(manifest, named)
    sites(nodes=2, empty=True).restore(manifest, later, time_of(later))


def test_a_backup_is_restored_on_several_nodes_though_its_archive_ends_before_it(
    sites: Callable[..., Site], folder: Path
) -> None:
    old = sites("--archive", url := folder.as_uri(), nodes=1)
    [history] = eventually(lambda: list(folder.glob("*/history/*")))
    # These hold up the first segment with any input, until after the backup.
    obstacles = [history / f"{entry:020}.0.input" for entry in range(2000)]
    for path in obstacles:
        path.mkdir()
    [last] = old.pass_epochs(1)
    eventually(lambda: old.status()["archive"]["trouble"])
    old.back_up(url)
    for path in obstacles:
        path.rmdir()
    old.await_archive(last)
    assert old.status()["archive"]["gaps"] == 0
    old.stop()
    [held_up] = history.glob("*.input")
    for log in history.glob("*.log"):
        if log.stem > held_up.name:
            log.unlink()
    restore = sites(nodes=2, empty=True).begin_restore(url)
    try:
        eventually(lambda: restore.poll() is not None)
    finally:
        restore.kill()
    assert result_of(restore)["digest"] == last.digest


def test_a_folder_that_is_named_for_a_date_is_not_taken_for_a_manifest(sites, folder):
    old, url = sites(nodes=1), (folder / "backups" / "2027_01_08").as_uri()
    [last] = old.pass_epochs(1)
    old.back_up(url)
    sites(nodes=1, empty=True).restore(url, last)


def test_a_store_that_a_drill_has_written_to_is_refused_until_a_cluster_is_named(sites, folder):
    live, url = sites("--archive", folder.as_uri(), nodes=1), folder.as_uri()
    live.await_archive(first := live.pass_epochs(1)[0])
    drill = sites("--archive", url, nodes=1, empty=True).restore(url, first)
    drill.await_archive(first)
    live.await_archive(last := live.pass_epochs(1)[0])
    new = sites(nodes=1, empty=True)
    for at in [None, time_of(first), time_of(last)]:
        refusal = refusal_of(new.begin_restore(url, at))
        assert all(f"{url}/{site.status()['cluster']} " in refusal for site in (live, drill))
    new.restore(f"{url}/{last.cluster}", last)


def test_a_cluster_that_is_put_back_in_time_leaves_its_later_history_in_the_store(sites, folder):
    old, url = sites("--archive", folder.as_uri()), folder.as_uri()
    old.await_archive(old.pass_epochs(1)[0])
    old.copy_disks()
    for _ in range(3):
        old.await_archive(last := old.pass_epochs(1)[0])
    old.stop()
    before = contents(folder)
    old.restore_disks()
    eventually(lambda: "put back in time" in (old.status()["warning"] or ""), 30)
    # Its new history is now the longer.
    old.pass_epochs(60, rows=3)
    assert "put back in time" in refusal_of(old.begin_backup(url))
    assert old.status()["archive"]["epoch"] is None
    old.stop()
    assert before.items() <= contents(folder).items()
    sites(nodes=1, empty=True).restore(url, last)


@pytest.mark.parametrize("loss", ["its last files", "an early log", "an input", "the manifest"])
def test_a_store_that_loses_something_counts_a_gap_and_gets_a_new_backup(sites, folder, loss):
    old = sites("--archive", folder.as_uri(), nodes=1)
    for _ in range(3):
        old.await_archive(old.pass_epochs(1)[0])
    logs = sorted(folder.rglob("*.log"))
    lost = {
        "its last files": logs[1:],
        "an early log": logs[:1],
        "an input": [min(folder.rglob("*.input"))],
        "the manifest": list(folder.glob("*/backups/*")),
    }
    for file in lost[loss]:
        file.unlink()
    eventually(lambda: old.status()["archive"]["gaps"], 30)
    old.await_archive(last := old.pass_epochs(1)[0])
    assert old.status()["archive"]["gaps"] == 1
    sites(nodes=1, empty=True).restore(folder.as_uri(), last)


def test_a_store_that_is_mounted_again_gets_a_backup_of_the_archive_that_began_without_it(sites, tmp_path):
    def mount(name):
        (tmp_path / name).mkdir(exist_ok=True)
        (tmp_path / "link").symlink_to(name)
        (tmp_path / "link").replace(tmp_path / "mount")

    mount("volume")
    old = sites("--archive", url := (tmp_path / "mount" / "rings").as_uri(), nodes=1)
    old.await_archive(first := old.pass_epochs(1)[0])
    mount("bare")
    eventually(lambda: old.status()["archive"]["gaps"])
    old.await_archive(first)
    mount("volume")
    old.await_archive(last := old.pass_epochs(1)[0])
    sites(nodes=1, empty=True).restore(url, last)


def test_a_node_that_cannot_use_the_store_leaves_its_share_of_a_backup_to_the_others(sites, s3, monkeypatch):
    old = sites()
    for node, address in enumerate(old.addresses):
        tidewater.Client([address]).send([(node, 9, 1)])
    [last] = old.pass_epochs(1)
    old.kill(2)
    with monkeypatch.context() as patch:
        patch.setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
        old.start(2)
    old.ask("/readyz", node=2)
    old.back_up(s3.url)
    sites(nodes=1, empty=True).restore(s3.url, last)


def test_a_backup_goes_through_another_node_if_the_node_that_is_asked_cannot_use_the_store(
    sites: Callable[..., Site], s3: S3Server, monkeypatch: pytest.MonkeyPatch
) -> None:
    [last] = (old := sites()).pass_epochs(1)
    old.kill(2)
    with monkeypatch.context() as patch:
        patch.setenv("AWS_SECRET_ACCESS_KEY", "mistyped")
        old.start(2)
    old.ask("/readyz", node=2)
    result_of(old.begin("backup", s3.url, "--to", old.addresses[2]))
    sites(nodes=1, empty=True).restore(s3.url, last)


# Each node finds its own working folder at this path, which stands in for a mount point.
MOUNTED = "file:///proc/self/cwd/rings"
Mount = Callable[[Site, int, str], None]


@pytest.fixture
def restart_with_mount(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Mount:
    """Nodes see the shared `volume`, unless they are restarted with the `bare` or the `broken` mount point."""
    for name in ["volume", "bare", "broken"]:
        (tmp_path / name).mkdir()
    (tmp_path / "broken" / "rings").touch()
    monkeypatch.chdir(tmp_path / "volume")

    def restart(site: Site, node: int, name: str) -> None:
        site.kill(node)
        with monkeypatch.context() as patch:
            patch.chdir(tmp_path / name)
            site.start(node)
        site.ask("/readyz", node=node)

    return restart


def test_a_node_that_has_not_mounted_the_store_finishes_no_backup(
    restart_with_mount: Mount, sites: Callable[..., Site]
) -> None:
    client = (old := sites()).client()
    # With no input, no other node has a share of the backup to copy.
    client.close(0)
    client.wait_for(0)
    restart_with_mount(old, 0, "bare")
    path = f"/v1/backups/{json.loads(old.ask('/v1/backups', {'url': MOUNTED}))['id']}"
    eventually(lambda: client.get(path)["state"] != "running")
    assert "check that it is mounted" in str(client.get(path)["reason"])


def test_a_node_that_has_not_mounted_the_store_leaves_no_gap(
    restart_with_mount: Mount, sites: Callable[..., Site]
) -> None:
    old = sites("--archive", MOUNTED)
    restart_with_mount(old, 0, "bare")
    [during] = old.pass_epochs(1)
    eventually(lambda: old.status()["archive"]["trouble"])
    restart_with_mount(old, 0, "volume")
    old.await_archive(old.pass_epochs(1)[0])
    assert old.status()["archive"]["gaps"] == 0
    sites(nodes=1, empty=True).restore(MOUNTED, during, time_of(during))


def test_periodic_backups_go_on_while_the_keeper_cannot_use_the_store(
    restart_with_mount: Mount, sites: Callable[..., Site], tmp_path: Path
) -> None:
    old = sites("--archive", MOUNTED, "--backup-every", "1s")
    # The keeper is the first node that does not lead.
    eventually(lambda: restart_with_mount(old, 0, "broken") or old.status()["leader"])
    before = len(days_of_backups(tmp_path / "volume" / "rings"))
    eventually(lambda: len(days_of_backups(tmp_path / "volume" / "rings")) >= before + 2)


def test_epochs_that_pass_before_an_overdue_first_backup_count_as_one_gap(
    sites: Callable[..., Site], folder: Path
) -> None:
    folder.touch()
    (old := sites("--archive", folder.as_uri(), empty=True)).form()
    eventually(lambda: old.pass_epochs(1) and old.status()["archive"]["gaps"])
    folder.unlink()
    old.await_archive(last := old.pass_epochs(1)[0])
    assert old.status()["archive"]["gaps"] == 1
    sites(nodes=1, empty=True).restore(folder.as_uri(), last)


def test_a_file_that_the_store_loses_is_noticed_while_the_keeper_cannot_use_the_store(
    restart_with_mount: Mount, sites: Callable[..., Site], tmp_path: Path
) -> None:
    old = sites("--archive", MOUNTED)
    eventually(lambda: restart_with_mount(old, 0, "broken") or old.status()["leader"])
    old.await_archive(old.pass_epochs(1)[0])
    min((tmp_path / "volume").rglob("*.input")).unlink()
    eventually(lambda: old.status()["archive"]["gaps"])


def test_a_file_that_the_store_loses_is_noticed_while_only_the_last_node_can_use_the_store(
    restart_with_mount: Mount, sites: Callable[..., Site], tmp_path: Path
) -> None:
    old = sites("--archive", MOUNTED, nodes=5)
    old.await_archive(old.pass_epochs(1)[0])
    for node in range(4):
        restart_with_mount(old, node, "broken")
    assert not old.status()["archive"]["gaps"]
    min((tmp_path / "volume").rglob("*.input")).unlink()
    eventually(lambda: old.status()["archive"]["gaps"])
