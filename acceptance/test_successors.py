"""What a restored, salvaged or grown cluster takes from the old one, and what it refuses to guess."""

import json
import random
import shutil
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from pathlib import Path

import pytest
import tidewater
import urllib3
from backup_sites import Site, refusal_of, rows_of, time_of
from cluster import PROGRAM
from test_procedures import must, run, salvaged

Sites = Callable[..., Site]


def damage_a_batch(site: Site) -> None:
    """Flips a bit in the middle of a stopped lone node's fragments."""
    files = (site.folder / "data-0" / "tidewater-fragments").iterdir()
    segment = max(files, key=lambda it: len(it.read_bytes().rstrip(b"\0")))
    data = bytearray(segment.read_bytes())
    data[len(data.rstrip(b"\0")) // 2] ^= 1
    segment.write_bytes(data)


def test_a_salvage_that_is_run_again_never_replaces_a_folder_that_was_used(sites: Sites) -> None:
    (old := sites(nodes=1)).stop()

    def salvage_until_its_last_step(site: Site) -> None:
        (obstacle := site.folder / "formed.new").mkdir()
        assert "cannot write" in run("salvage", site.folder, old.folder / "data-0").stderr
        obstacle.rmdir()
        shutil.copytree(site.folder / "node-0", site.folder / "fresh")
        (site.folder / "data-0").symlink_to("node-0")

    new = sites(nodes=1, empty=True, prepare=salvage_until_its_last_step)
    [first] = new.pass_epochs(1)
    new.stop()
    # As an earlier release would have left the notes.
    (new.folder / "node-0" / "tidewater-settings").unlink()
    for note in (new.folder / "fresh").glob("tidewater-unused"):
        shutil.copy(note, new.folder / "node-0")
    assert "may have been used" in run("salvage", new.folder, old.folder / "data-0").stderr
    assert new.start_all().client().wait_for(0).digest == first.digest


def test_damaged_settings_are_refused_though_the_timer_is_given(sites: Sites, folder: Path) -> None:
    [last] = (old := sites("--keep-bytes", "50000000", nodes=1)).pass_epochs(1)
    old.back_up(folder.as_uri())
    old.stop()
    for record in [folder / last.cluster / "settings", note := old.folder / "data-0" / "tidewater-settings"]:
        record.write_bytes(record.read_bytes()[:-3])
    new = sites(nodes=1, empty=True)
    assert "settings is damaged; delete it" in refusal_of(new.begin_restore(folder.as_uri()))
    assert f"{note} is damaged" in run("salvage", new.folder, old.folder / "data-0").stderr
    (folder / last.cluster / "settings").unlink()
    new.restore(folder.as_uri(), last)


@pytest.mark.parametrize(("first", "is_replaying"), [("2026-01-01T00:00:00Z", True), ("now", False)])
def test_a_restored_cluster_is_replaying_if_the_restored_epoch_was_replayed(
    sites: Sites, folder: Path, first: str, is_replaying: bool
) -> None:
    old = sites("--archive", folder.as_uri(), nodes=1)
    old.client().close(0, at=first)
    restored = old.client().wait_for(0)
    old.await_archive(restored)
    old.client().close(1, at="now" if is_replaying else time_of(restored, milliseconds=1))
    old.await_archive(old.client().wait_for(1))
    new = sites(nodes=1, empty=True).restore(folder.as_uri(), restored, at=time_of(restored))
    with pytest.raises(tidewater.Error, match="replaying history") if is_replaying else nullcontext():
        new.client().close(1)


def test_after_a_salvage_producers_and_loads_resume_from_before_the_missing_batch(sites: Sites, tmp_path: Path) -> None:
    files = [file_of_pairs(tmp_path / f"{seed}.csv", seed, 2000) for seed in range(5)]

    def produce(site: Site) -> str | None:
        digest = None
        for number in range(int(site.bookmarks().get("sent", 0)), len(files)):
            lines = must("load", files[number], "--to", site.addresses[0], "--json").splitlines()
            digest = json.loads(lines[-1])["digest"]
            site.set_bookmark("sent", number + 1, number + 1)
        return digest

    digest = produce(old := sites(nodes=1))
    old.stop()
    damage_a_batch(old)
    new, report = salvaged(sites, [old.folder / "data-0"])
    assert [it["epoch"] for it in report["missing_batches"]] == [2]
    assert (new.bookmarks()["sent"], report["bookmarks_put_back"]) == ("2", 1)
    assert produce(new) == digest


def test_dated_loads_can_be_run_again_after_a_restore_and_then_a_salvage(
    sites: Sites, folder: Path, tmp_path: Path
) -> None:
    def load(site: Site, days: int) -> str:
        for day in range(1, days + 1):
            (file := tmp_path / f"{day}.csv").write_text(f"from,to\n{day},{day + 1}\n")
            must("load", file, "--at", f"2026-01-0{day}T00:00:00Z", "--to", site.addresses[0])
        assert site.status()["open_epoch"] == days
        return site.client().wait_for(days - 1).digest

    load(old := sites(nodes=1), 2)
    old.back_up(folder.as_uri())
    restored = sites(nodes=1, empty=True).restore(folder.as_uri(), old.client().wait_for(1))
    assert load(restored, 3) == load(old, 3)
    restored.stop()
    assert load(salvaged(sites, [restored.folder / "data-0"])[0], 4) == load(old, 4)


def test_grow_refuses_the_folder_of_another_job_and_leaves_it_its_vote(sites: Sites, tmp_path: Path) -> None:
    (old := sites(nodes=1)).stop()
    words = [Path(PROGRAM).with_name("hops"), "grow", old.folder, old.folder / "data-0", tmp_path / "new", "--nodes=3"]
    assert "another job than `hops`" in subprocess.run(words, capture_output=True, text=True, check=False).stderr
    old.start_all().pass_epochs(1)


def test_an_archive_has_the_settings_that_were_changed_since_its_backup(sites: Sites, folder: Path) -> None:
    (old := sites("--archive", folder.as_uri(), epoch_every="1s", nodes=1)).stop()
    settings = old.folder / "cluster.toml"
    settings.write_text(settings.read_text().replace('epoch_every = "1s"', 'epoch_every = "manual"\nkeep = "30d"'))
    old.await_archive(*old.start_all().pass_epochs(1))
    refusal = refusal_of(sites(epoch_every=None, nodes=1, empty=True).begin_restore(folder.as_uri()))
    assert "`--epoch-every manual --keep 30days`" in refusal


def test_the_configuration_alone_says_that_nobody_chose_its_timer(sites: Sites, folder: Path) -> None:
    (old := sites(nodes=1)).pass_epochs(1)
    old.back_up(folder.as_uri())

    def keep_only_what_forms_it(site: Site) -> None:
        for file in site.folder.iterdir():
            if file.name not in ("cluster.toml", "form.permit"):
                file.unlink()

    new = sites(epoch_every=None, nodes=1, empty=True, prepare=keep_only_what_forms_it)
    assert "`--epoch-every manual`" in refusal_of(new.begin_restore(folder.as_uri()))


def file_of_pairs(path: Path, seed: int, count: int) -> Path:
    pick = random.Random(seed).getrandbits
    path.write_text("from,to\n" + "".join(f"{pick(60)},{pick(60)}\n" for _ in range(count)))
    return path


def test_a_missing_batch_can_be_resent_to_its_epoch(sites: Sites) -> None:
    history = (old := sites(nodes=1)).pass_epochs(3, rows=2000)
    old.stop()
    damage_a_batch(old)
    new, report = salvaged(sites, [old.folder / "data-0"])
    assert report["resend_from_epoch"] == 1
    client = new.client()
    for epoch in [1, 2]:
        client.close(client.send(rows_of(epoch, 2000), batch_id=("steady", epoch), epoch=epoch))
    assert [client.wait_for(it.epoch).digest for it in history] == [it.digest for it in history]


def test_loads_that_are_run_again_after_a_salvage_put_each_slice_in_its_old_epoch(sites: Sites, tmp_path: Path) -> None:
    links = [file_of_pairs(tmp_path / f"{seed}.csv", seed, count) for seed, count in enumerate([5, 5, 5000])]
    unlinks = file_of_pairs(tmp_path / "unlinks.csv", 2, 10)

    def load(site: Site, empty_epochs: int) -> tuple[int, str]:
        must("load", *links, "--epoch-rows", "5", "--to", site.addresses[0])
        for _ in range(empty_epochs):
            site.client().close(site.status()["open_epoch"])
        lines = must("load", unlinks, "--input", "unlinks", "--to", site.addresses[0], "--json").splitlines()
        return (last := json.loads(lines[-1]))["epoch"], last["digest"]

    for empty_epochs in [0, 4]:
        expected = load(old := sites(nodes=1), empty_epochs)
        old.stop()
        damage_a_batch(old)
        new, report = salvaged(sites, [old.folder / "data-0"])
        assert (report["reopened_epoch"], load(new, 0)) == (2, expected)


def test_a_load_refuses_to_put_a_lost_link_after_its_unlink(sites: Sites, tmp_path: Path) -> None:
    small, large = (file_of_pairs(tmp_path / f"{seed}.csv", seed, count) for seed, count in enumerate([5, 5000]))
    old = sites(nodes=1)
    must("load", small, large, "--to", old.addresses[0])
    must("load", file_of_pairs(tmp_path / "unlinks.csv", 1, 10), "--input", "unlinks", "--to", old.addresses[0])
    old.stop()
    damage_a_batch(old)
    new, _ = salvaged(sites, [old.folder / "data-0"])
    assert "still lacks 1 of the batches" in run("load", small, "--to", new.addresses[0]).stderr
    new.ask("/v1/epochs/0/close?without_missing=true", {})
    for _ in range(2):
        assert "has closed again without it" in run("load", large, "--to", new.addresses[0]).stderr


def test_a_salvaged_cluster_keeps_the_order_of_a_producer_that_does_not(sites: Sites) -> None:
    history = (old := sites(nodes=1)).pass_epochs(3, rows=2000)
    old.client().close(old.client().send([(7, True)], input="flags", batch_id=("desk", 0)))
    old.stop()
    damage_a_batch(old)
    client = salvaged(sites, [old.folder / "data-0"])[0].trust_order().client()
    with pytest.raises(tidewater.Error, match="still lacks 1 of the batches"):
        client.close(1)
    with pytest.raises(tidewater.Error, match="belongs in epoch 1"):
        client.send(rows_of(1, 2000), batch_id=("steady", 1), epoch=2)
    assert client.send([(7, False)], input="flags", batch_id=("desk", 1)) == 4
    assert client.send(rows_of(1, 2000), batch_id=("steady", 1)) == 1
    for epoch in range(1, 5):
        client.close(epoch)
    assert [client.wait_for(it.epoch).digest for it in history] == [it.digest for it in history]
    assert not client.get(f"/v1/accounts/7?epoch={client.wait_for(4).epoch}")["flagged"]


@pytest.mark.parametrize("votes", [["part=0/2", "part=1/2"], ["after=links/other/0"]])
def test_votes_close_no_reopened_epoch_that_lacks_a_batch(sites: Sites, votes: list[str]) -> None:
    history = (old := sites(nodes=1)).pass_epochs(3, rows=2000)
    old.stop()
    damage_a_batch(old)
    client = (new := salvaged(sites, [old.folder / "data-0"])[0]).client()
    assert new.status()["open_epoch"] == 1
    paths = [f"/v1/epochs/1/close?{it}" for it in votes]
    for path in paths:
        reply = urllib3.request("POST", f"http://{new.addresses[0]}{path}", retries=False)
        assert reply.status == 503 and "still lacks 1 of the batches" in reply.json()["detail"]
    with ThreadPoolExecutor() as pool:
        voting = [pool.submit(new.ask, path, {}) for path in paths]
        assert client.send(rows_of(1, 2000), batch_id=("steady", 1)) == 1
        assert any(json.loads(it.result())["closed"] for it in voting)
    client.close(2)
    assert [client.wait_for(it.epoch).digest for it in history] == [it.digest for it in history]


def test_dated_loads_can_be_run_again_after_a_salvage_that_lacks_a_batch(sites: Sites, tmp_path: Path) -> None:
    def load(site: Site) -> list[str]:
        for day in [1, 2, 3]:
            file = file_of_pairs(tmp_path / f"{day}.csv", day, 2000)
            must("load", file, "--at", f"2026-01-0{day}T00:00:00Z", "--to", site.addresses[0])
        return [site.client().wait_for(it).digest for it in range(3)]

    digests = load(old := sites(nodes=1))
    old.stop()
    damage_a_batch(old)
    assert load(salvaged(sites, [old.folder / "data-0"])[0]) == digests
