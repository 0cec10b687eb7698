"""The manual's ways to make one cluster from another, followed to the letter.

The old cluster uses all six inputs, and settings that are not the defaults.
"""

import json
import shutil
import subprocess

import tidewater
import tomllib
from backup_sites import PAST_A_CHECKPOINT, refusal_of, result_of
from cluster import PROGRAM, eventually, free_ports

FLAGS = ["--keep", "30d", "--keep-bytes", "50000000"]
SETTINGS = {"epoch_every": "manual", "keep": "30days", "keep_bytes": 50_000_000}
FOR_EVER = "2999-01-01T00:00:00Z"
# By epoch. Each undoes something of the one before, so that they give another result in any other order.
HISTORY = [
    {"flags": [(1, True)], "links": [(20, 21, 1), (30, 31, 1), (30, 32, 1), (30, 33, 1)]},
    {
        "links": [(1, 2, 1)],
        "sightings": [(1, 3, FOR_EVER), (4, 5, FOR_EVER)],
        "flags": [(7, True)],
        "ignored": [(20, True)],
        "hub_limits": [("*", 9)],
    },
    {"unlinks": [(1, 2), (1, 3)], "flags": [(7, False)], "ignored": [(20, False)], "hub_limits": [("*", 2)]},
]


def run(*words):
    return subprocess.run([PROGRAM, *words], capture_output=True, text=True, check=False)


def must(*words):
    done = run(*words)
    assert done.returncode == 0, done.stderr
    return done.stdout


def settings_in(folder):
    settings = tomllib.loads((folder / "cluster.toml").read_text())
    return {name: settings.get(name) for name in SETTINGS}


def send(site, epochs):
    """Sends each batch to its epoch, and closes that. Returns the last announcement."""
    client = site.client()
    for epoch in epochs:
        for name, rows in HISTORY[epoch].items():
            client.send(rows, input=name, batch_id=("desk", epoch), epoch=epoch)
        client.close(epoch)
    return client.wait_for(epoch)


def salvaged(sites, survivors, *flags, epoch_every=None):
    """The new cluster, and the report."""

    def salvage(site):
        must("salvage", site.folder, *survivors, *flags)
        (site.folder / "node-0").rename(site.folder / "data-0")

    new = sites(epoch_every=epoch_every, nodes=1, empty=True, prepare=salvage)
    return new, json.loads((new.folder / "salvage.json").read_text())


def stop_two_of_five(site):
    """From then on, each of the others has a whole copy of every batch."""
    site.kill(3)
    site.kill(4)
    eventually(lambda: all(node["state"] != "up" for node in site.status()["nodes"][3:]))


def test_a_restore_asks_for_the_old_settings_and_resending_gives_the_old_result(sites, folder):
    old, url = sites(*FLAGS), folder.as_uri()
    first = send(old, [0])
    old.back_up(url)
    last = send(old, [1, 2])
    refusal = refusal_of(sites(epoch_every=None, nodes=1, empty=True).begin_restore(url))
    assert "`--epoch-every manual --keep 30days --keep-bytes 50000000`" in refusal
    assert "--keep 30days" in refusal_of(sites(nodes=1, empty=True).begin_restore(url))
    new = sites(*FLAGS, nodes=1, empty=True).restore(url, first)
    assert send(new, [1, 2]).digest == last.digest

    timed = sites(*FLAGS, epoch_every="1s", nodes=1, empty=True)
    result_of(timed.begin_restore(url))
    client = timed.trust_order().client()
    for epoch in [1, 2]:
        joined = [client.send(rows, input=name, batch_id=("desk", epoch)) for name, rows in HISTORY[epoch].items()]
        announcement = client.wait_for(max(joined))
    assert announcement.digest == last.digest


def test_up_restores_with_the_old_settings(sites, folder, tmp_path):
    last = send(old := sites(*FLAGS, nodes=1), [0, 1, 2])
    old.back_up(folder.as_uri())
    flags = ["--nodes", "2", "--workers", "6", "--port", str(free_ports(4)), "--from", folder.as_uri()]
    with old.begin("up", tmp_path / "new", *flags) as up:
        try:
            client = tidewater.Client(json.loads(up.stdout.readline())["http"])
            assert settings_in(tmp_path / "new") == SETTINGS
            assert client.wait_for(2).digest == last.digest and client.status()["open_epoch"] == 3
        finally:
            up.terminate()


def test_settings_that_were_never_recorded_must_be_given(sites, folder):
    last = send(old := sites(*FLAGS, nodes=1), [0])
    old.back_up(url := folder.as_uri())
    old.stop()
    for record in [folder / last.cluster / "settings", old.folder / "data-0" / "tidewater-settings"]:
        record.unlink(missing_ok=True)
    untold = sites(epoch_every=None, nodes=1, empty=True)
    assert "the old `--epoch-every`" in refusal_of(untold.begin_restore(url))
    assert "the old `--epoch-every`" in run("salvage", untold.folder, old.folder / "data-0").stderr
    # The log has this one.
    assert "--keep 30days" in refusal_of(sites(nodes=1, empty=True).begin_restore(url))
    new, _ = salvaged(sites, [old.folder / "data-0"], epoch_every="1s")
    assert settings_in(new.folder) == {"epoch_every": "1s", "keep": "30days", "keep_bytes": None}


def test_a_salvage_takes_the_old_settings_and_leaves_a_half_filled_epoch_open(sites):
    old = sites(*FLAGS)
    old.kill(2)
    send(old, [0, 1])
    old.client().send(HISTORY[2]["flags"], input="flags", batch_id=("desk", 2))
    old.stop()
    new, report = salvaged(sites, [old.folder / "data-0"])
    assert settings_in(new.folder) == SETTINGS
    assert send(new, range(report["resend_from_epoch"], 3)).digest == send(old.start_all(), [2]).digest


def test_a_batch_that_a_salvage_lacks_goes_back_before_the_later_ones(sites, tmp_path):
    old = sites(nodes=5)
    eventually(lambda: all(node["state"] == "up" for node in old.status()["nodes"]))
    # One disk has only a fragment of a batch that was stored while all five nodes answered.
    links = [[(0, account, 1)] for account in range(1, 21)]

    def fill(client):
        for sequence, rows in enumerate(links):
            client.send(rows, batch_id=("desk", sequence))
        client.close(0)

    def unlink(client):
        client.send([(0, account) for account in range(1, 21)], input="unlinks", batch_id=("desk", 0))
        client.close(1)
        client.close(2)
        return client.ring(0, client.wait_for(2).epoch).size

    fill(old.client())
    stop_two_of_five(old)
    assert unlink(old.client()) == 1
    old.stop()
    new, report = salvaged(sites, [old.folder / "data-0"], epoch_every="manual")
    assert report["missing_batches"] and report["kept_batches"]
    fill(new.client())
    assert unlink(new.client()) == 1
    must("init", tmp_path / "timed", "--nodes", "1", "--workers", "6", "--epoch-every", "1s")
    assert "`--epoch-every manual`" in run("salvage", tmp_path / "timed", old.folder / "data-0").stderr


def test_without_the_checkpoint_epochs_say_loading_and_no_clearing_comes_before_its_flag(sites, tmp_path):
    files = {"flags": "account,value\n7,true\n", "links": "from,to\n7,8\n"}

    def load(site):
        for name, text in files.items():
            (tmp_path / name).write_text(text)
            must("load", tmp_path / name, "--input", name, "--to", site.addresses[0])

    def go_on(client):
        client.close(client.send([(8, 9, 1)], batch_id=("desk", 0)))
        client.send([(7, False)], input="flags", batch_id=("desk", 0))
        client.close(epoch := client.status()["open_epoch"])
        return client.wait_for(epoch)

    load(old := sites(*FLAGS, nodes=5))
    client = old.client()
    for epoch in range(PAST_A_CHECKPOINT):
        client.close(epoch)
    eventually(lambda: old.status()["checkpoint"])
    stop_two_of_five(old)
    last = go_on(client)
    old.stop()
    # Only the operator knows that the earlier input has no unlink of a later link.
    _, report = salvaged(sites, [old.folder / "data-0"], "--without-checkpoint", epoch_every="manual")
    assert [it["input"] for it in report["missing_batches"]] == ["links", "flags"] and not report["kept_batches"]
    flags = ["--without-checkpoint", "--keep-out-of-order"]
    new, report = salvaged(sites, [old.folder / "data-0"], *flags, epoch_every="manual")
    assert report["lost_checkpoint"] and [it["input"] for it in report["missing_batches"]] == ["flags"]
    load(new.trust_order())
    client = new.client()
    resent = go_on(client)
    assert resent.digest == last.digest
    assert all(client.wait_for(epoch).loading for epoch in range(resent.epoch + 1))
    must("load", "--abandon", "--to", new.addresses[0])
    client.close(epoch := client.status()["open_epoch"])
    assert not client.wait_for(epoch).loading


def test_a_salvage_falls_back_on_the_checkpoint_of_nodes_that_stopped_earlier(sites, tmp_path):
    def pass_a_checkpoint():
        eventually(lambda: all(node["state"] == "up" for node in old.status()["nodes"]))
        history = old.pass_epochs(PAST_A_CHECKPOINT)
        eventually(lambda: (old.status()["checkpoint"] or {"epoch": -1})["epoch"] >= history[0].epoch)
        old.stop()
        return history

    old = sites(nodes=5)
    history = pass_a_checkpoint()
    earlier = [shutil.copytree(old.folder / f"data-{node}", tmp_path / f"earlier-{node}") for node in range(4)]
    old.start_all()
    history += pass_a_checkpoint()
    new, report = salvaged(sites, [*earlier, old.folder / "data-4"], epoch_every="manual")
    assert report["checkpoint_epoch"] < PAST_A_CHECKPOINT < report["missing_through_epoch"]
    [resent] = new.pass_epochs(1)
    assert resent.digest == history[resent.epoch].digest


def test_add_node_is_refused_just_after_a_member_has_crashed(sites):
    site = sites()
    eventually(lambda: all(node["state"] == "up" for node in site.status()["nodes"]))
    site.kill(crashed := 1 if site.status()["leader"] == 2 else 2)
    assert f"node {crashed}" in run("add-node", site.folder, f"127.0.0.1:{site.port + 8}", "--no-wait").stderr


def test_grow_drops_tokens_only_if_it_is_told_to(sites, tmp_path):
    (old := sites(nodes=1, secure=True)).stop()
    grow = ["grow", old.folder, old.folder / "data-0", tmp_path / "new", "--nodes", "3"]
    assert "has tokens" in run(*grow).stderr
    must(*grow, "--insecure")


def test_grow_keeps_the_settings_and_the_votes(sites, tmp_path):
    last = send(old := sites(*FLAGS, nodes=1), [0, 1, 2])
    old.ask("/v1/epochs/3/close?part=0/2", {})
    old.stop()

    def grow(site):
        shutil.rmtree(site.folder)
        must("grow", old.folder, old.folder / "data-0", site.folder, "--nodes", "3", "--port", str(site.port))
        for node in range(3):
            (site.folder / f"node-{node}").rename(site.folder / f"data-{node}")

    new = sites(empty=True, prepare=grow)
    assert json.loads(new.ask("/v1/epochs/3/close?part=1/2", {}))["closed"]
    assert new.client().wait_for(3).digest == last.digest
    assert settings_in(new.folder) == SETTINGS


def test_grow_refuses_the_folder_of_a_node_that_was_removed(sites, tmp_path):
    must("remove-node", (old := sites()).folder, "0", "1")
    old.processes[0].wait(60)
    send(old, [0])
    old.stop()
    assert run("grow", old.folder, old.folder / "data-0", tmp_path / "new", "--nodes", "3").returncode == 1
    must("grow", old.folder, old.folder / "data-2", tmp_path / "new", "--nodes", "3")


def test_a_grow_that_was_killed_early_or_late_can_be_run_again(sites, tmp_path):
    (old := sites(nodes=1)).stop()
    grow = ["grow", old.folder, old.folder / "data-0", new := tmp_path / "new", "--hosts", "127.0.0.1,127.0.0.1"]
    # A folder in the place of a file's draft stops the command just before it writes that file.
    for file in ["cluster.toml", "formed"]:
        (obstacle := new / f"{file}.new").mkdir(parents=True)
        assert f"cannot write {new / file}" in run(*grow).stderr
        obstacle.rmdir()
    must(*grow)

    (other := tmp_path / "other").mkdir()
    (other / "ca.key").write_text("somebody's")
    for _ in range(2):
        assert "ca.key" in run("init", other, "--hosts", "127.0.0.1").stderr


def test_vouch_succeeds_only_for_a_copy_of_the_released_folder(sites, tmp_path):
    (site := sites(nodes=1)).stop()
    (other := sites(nodes=1)).stop()
    old, used, new, link = site.folder / "data-0", other.folder / "data-0", tmp_path / "new", tmp_path / "link"
    must("release", old)
    for target in [used, new]:
        subprocess.run(["cp", "-a", old, target], check=True)
    for flags in [[], ["--from", old], ["--ticket", "00000000"]]:
        assert "no copy" in run("vouch", used, *flags).stderr
    link.symlink_to(old)
    assert "no copy" in run("vouch", link).stderr
    for flags in [[], [], ["--from", old]]:
        must("vouch", new, *flags)
    must("release", used)
    assert "no copy" in run("vouch", new, "--from", used).stderr
