"""A false leap of every clock is undone on real nodes, with no restore."""

import itertools
import subprocess
import time
from collections.abc import Callable
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pytest
import tidewater
import urllib3
from backup_sites import Site, time_of
from cluster import PROGRAM, eventually
from test_clocks import SHIFT

Sites = Callable[..., Site]
KEYED = ["source", "key", "version", "op", "from", "to", "until"]


@pytest.fixture
def ahead(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    """While this file exists, the clocks of the processes that the test starts are a year ahead."""
    library = tmp_path / "shift.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=SHIFT, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("AHEAD", str(tmp_path / "ahead"))
    return tmp_path / "ahead"


def reboot(site: Site, change_clocks: Callable[[], object]) -> None:
    """Starts the nodes as after a reboot of their machines, when nothing can tell a leap from an outage."""
    site.stop()
    change_clocks()
    for note in site.folder.glob("data-*/tidewater-clock"):
        note.write_text(note.read_text().replace('"boot":"', '"boot":"earlier than '))
    site.start_all()


def sighted(client: tidewater.Client) -> set[str]:
    epoch = client.wait_for(client.status()["open_epoch"]).epoch
    table = client.export("sightings", epoch).to_pylist()
    return {min(str(it["from"]), str(it["to"])) for it in table}


def set_back(site: Site, *flags: str) -> subprocess.CompletedProcess[str]:
    words = [PROGRAM, "set-time-back", "--to", ",".join(site.addresses), *flags]
    return subprocess.run(words, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("ids", ["numbers", "text"])
def test_sightings_that_a_false_leap_has_lapsed_come_back_through_kills(
    sites: Sites, ahead: Path, folder: Path, ids: str
) -> None:
    site = sites("--ids", ids, "--archive", folder.as_uri(), epoch_every="50ms")
    client, name = site.client(), int if ids == "numbers" else str

    def sight(account: int, **span: float) -> None:
        until = datetime.now(timezone.utc) + timedelta(**span)
        client.send([(name(account), name(account + 1), until)], input="sightings")

    for account, seconds in [(10, 3600), (20, 3600), (30, 4), (40, 10**9)]:
        sight(account, seconds=seconds)
    until = datetime.now(timezone.utc) + timedelta(hours=1)
    client.send([("cards", "a", 1, "link", name(70), name(71), until)], input="keyed_links", columns=KEYED)
    assert sighted(client) >= {"10", "20", "40"}
    assert "did not close ahead" in set_back(site).stderr

    reboot(site, ahead.touch)
    assert sighted(client) == {"40"} and client.ring(name(70)).size == 1
    sight(50, hours=1)
    client.send([(name(20), name(21))], input="unlinks")
    assert sighted(client) == {"40"}
    lapsed = client.wait_for(client.status()["open_epoch"])
    # Past a checkpoint, and past the time for which unused text ids are kept.
    client.wait_for(lapsed.epoch + 200)
    site.kill(leader := site.status()["leader"])
    site.start(leader)

    reboot(site, ahead.unlink)
    eventually(lambda: "set-time-back" in (site.status()["warning"] or ""), seconds=30)
    done = set_back(site)
    assert done.returncode == 0, done.stderr
    site.kill(leader := site.status()["leader"])
    assert sighted(client) == {"10", "40", "50"}
    site.start(leader)
    assert [client.ring(name(it)).size for it in (50, 70)] == [2, 2]

    # The announcements of the leap stand, and time goes on from the present.
    assert site.client().wait_for(lapsed.epoch) == lapsed
    sight(60, seconds=2)
    assert "60" in sighted(client)
    time.sleep(2)
    eventually(lambda: sighted(client) == {"10", "40", "50"})

    # A restore by time finds the epochs after the leap.
    last = client.wait_for(client.status()["open_epoch"])
    eventually(lambda: (site.status()["archive"]["epoch"] or 0) > last.epoch + 2)
    restored = sites("--ids", ids, nodes=1, empty=True)
    restored.restore(folder.as_uri(), last, at=str(last.closed_at))


@pytest.mark.parametrize("kind", ["sighting", "summed", "keyed", "late", "renewed"])
def test_the_time_is_not_set_back_unasked_once_a_link_has_outlasted_the_leap_and_lapsed(
    sites: Sites, ahead: Path, kind: str
) -> None:
    site = sites(nodes=1)
    client = site.client()

    def close() -> datetime:
        client.close(epoch := client.status()["open_epoch"])
        return client.wait_for(epoch).closed_at

    close()
    reboot(site, ahead.touch)
    until = eventually(lambda: (now := close()).year > datetime.now(timezone.utc).year and now) + timedelta(seconds=2)
    if kind == "summed":
        client.send([(1, 2, 1)])
    if kind == "keyed":
        client.send([("cards", "a", 1, "link", 1, 2, until)], input="keyed_links", columns=KEYED)
    elif kind != "late":
        client.send([(1, 2, until)], input="sightings")
    if kind == "renewed":
        client.send([(1, 2, until + timedelta(days=1))], input="sightings")
    eventually(lambda: close() >= until)
    if kind == "late":
        client.send([(1, 2, until)], input="sightings")
    close()

    reboot(site, ahead.unlink)
    eventually(lambda: "set-time-back" in (site.status()["warning"] or ""), seconds=30)
    done = set_back(site)
    if kind == "renewed":
        assert done.returncode == 0, done.stderr
    else:
        assert f"is not set back, since sightings and keyed links that lapse before {until:%FT%T}" in done.stderr
        assert set_back(site, "--allow-loss").returncode == 0

    # What was lost then is no reason to refuse after a second leap, which loses nothing.
    if kind == "sighting":
        reboot(site, ahead.touch)
        eventually(lambda: close() >= until)
        reboot(site, ahead.unlink)
        eventually(lambda: "set-time-back" in (site.status()["warning"] or ""), seconds=30)
        assert (done := set_back(site)).returncode == 0, done.stderr


def test_a_leap_while_every_node_is_down_lapses_nothing_if_the_machines_have_run_on(sites: Sites, ahead: Path) -> None:
    site = sites(epoch_every="50ms")
    site.client().send([(10, 11, datetime.now(timezone.utc) + timedelta(hours=1))], input="sightings")
    eventually(lambda: len(list(site.folder.glob("data-*/tidewater-clock"))) == 3)
    site.stop()
    ahead.touch()
    site.start_all()
    assert sighted(site.client()) == {"10"}
    assert "leapt ahead" in site.status()["warning"]


def test_only_an_administrator_sets_the_time_back(sites: Sites) -> None:
    site = sites(secure=True, nodes=1)
    pool = urllib3.PoolManager(ca_certs=str(site.folder / "ca.pem"))
    site.client().status()
    url = f"https://{site.addresses[0]}/v1/clocks/set-back"
    headers = [{"authorization": f"Bearer {site.token(it)}"} for it in ("write", "admin")]
    replies = [pool.request("POST", url, headers=it) for it in headers]
    assert [it.status for it in replies] == [403, 409]


def test_what_a_leap_has_lapsed_is_given_up_if_input_is_refused_for_memory(
    sites: Sites, ahead: Path, monkeypatch: pytest.MonkeyPatch, capfd: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.setenv("TIDEWATER_MEMORY", "256MiB")
    site = sites(nodes=1, epoch_every="200ms")
    site.client().send([(10, 11, datetime.now(timezone.utc) + timedelta(hours=1))], input="sightings")
    assert sighted(site.client()) == {"10"}
    reboot(site, ahead.touch)
    assert sighted(site.client()) == set()

    sequences = itertools.count(1)

    def fill() -> bool:
        first = next(sequences) * 10**6
        body = "from,to,delta\n" + "".join(f"{it},{it + 1},1\n" for it in range(first, first + 60_000, 2))
        url = f"http://{site.addresses[0]}/v1/inputs/links/batches/filler/{first}"
        urllib3.request("PUT", url, body=body, headers={"content-type": "text/csv"}, retries=False, timeout=30)
        return "is being forgotten" in capfd.readouterr().err

    eventually(fill)
    site.client().wait_for(site.status()["open_epoch"] + 1)
    monkeypatch.delenv("TIDEWATER_MEMORY")
    reboot(site, ahead.unlink)
    eventually(lambda: "no longer kept" in set_back(site).stderr)
    assert set_back(site, "--allow-loss").returncode == 0
    assert sighted(site.client()) == set()


def test_a_restore_by_time_passes_a_leap_though_no_backup_has_followed_it(
    sites: Sites, ahead: Path, folder: Path
) -> None:
    site = sites("--archive", folder.as_uri(), nodes=1)
    site.pass_epochs(2)
    pointer = next(folder.glob("*/latest"))
    before = pointer.read_bytes(), set(folder.glob("*/backups/*"))
    ahead.touch()
    eventually(lambda: "leapt ahead" in (site.status()["warning"] or ""))
    site.client().close(2, at="now")
    ahead.unlink()
    eventually(lambda: set_back(site).returncode == 0)
    [wanted] = site.pass_epochs(1)
    time.sleep(1)
    site.await_archive(site.pass_epochs(1)[0])
    site.stop()
    # The store is as it would be, had it been unreachable whenever a backup was due.
    pointer.write_bytes(before[0])
    for later in set(folder.glob("*/backups/*")) - before[1]:
        later.unlink()
    sites(nodes=1, empty=True).restore(folder.as_uri(), wanted, at=time_of(wanted, milliseconds=1))


def test_a_restore_by_time_passes_over_a_first_backup_of_a_leap(sites: Sites, ahead: Path, folder: Path) -> None:
    site = sites(nodes=1)
    site.pass_epochs(1)
    reboot(site, ahead.touch)
    site.pass_epochs(1)
    reboot(site, ahead.unlink)
    site.back_up(folder.as_uri())
    eventually(lambda: set_back(site).returncode == 0)
    [wanted] = site.pass_epochs(1)
    site.back_up(folder.as_uri())
    sites(nodes=1, empty=True).restore(folder.as_uri(), wanted, at=time_of(wanted))


def test_a_restore_to_a_time_after_an_outage_minds_no_later_gap(sites: Sites, ahead: Path, folder: Path) -> None:
    site = sites("--archive", folder.as_uri(), nodes=1)
    site.pass_epochs(1)
    reboot(site, ahead.touch)
    wanted = site.pass_epochs(2)[-1]
    time.sleep(0.01)
    for _ in range(3):
        site.await_archive(site.pass_epochs(1)[0])
    max(folder.rglob("*.log")).unlink()
    eventually(lambda: site.status()["archive"]["gaps"])
    site.await_archive(site.pass_epochs(1)[0])
    sites(nodes=1, empty=True).restore(folder.as_uri(), wanted, at=time_of(wanted, milliseconds=1))
