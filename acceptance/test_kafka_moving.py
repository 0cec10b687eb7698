"""A connector that has sent a table's rows without keys moves to keyed rows, and no link is missing meanwhile."""

import subprocess
from pathlib import Path

import pytest
from backup_sites import Site, result_of
from broker import Topic
from cluster import PROGRAM, eventually
from connector import Tally, leave_a_round_unsent, refusal
from moving import clear_old_rows
from test_kafka_keyed import SET_UP, YEAR_2100, Sites, after_writing, event, link, linked

MOVE = "--move-to-keys"


def is_loading(site: Site) -> bool:
    client = site.client()
    client.close(epoch := client.status()["open_epoch"])
    return client.wait_for(epoch).loading


@pytest.mark.parametrize("input", ["links", "sightings"])
def test_the_links_are_the_tables_once_epochs_cease_to_say_loading(
    sites: Sites, topic: Topic, tmp_path: Path, input: str
) -> None:
    def row(op: str, place: int, key: int, **source: object) -> tuple[bytes, bytes]:
        return event(op, place, key, link(key, until=YEAR_2100), **source)

    tally = Tally(site := sites(nodes=1))
    topic.assurances += [SET_UP, "--input", input]
    # The table has lost row 3 unseen, and the last round without keys is left for the moved connector to send.
    topic.write([row("c", it, it) for it in (1, 2, 3)], partition=0)
    topic.connect(site, "--no-keys")
    tally.reaches(3)
    topic.disconnect()
    said = refusal(topic, site)
    assert MOVE in said and "--no-keys" in said and "snapshot" in said and f"export {input}" in said
    topic.delete(".rejected")
    topic.assurances.append("--no-keys")
    leave_a_round_unsent(topic, site, [row("c", 4, 4)])
    topic.assurances.pop()
    topic.connect(site, MOVE)
    tally.reaches(4)
    assert not is_loading(site)

    assert after_writing(topic, tally, event("d", 5, 1)) == {1: 0, 2: 0, 3: 0, 4: 0}
    assert is_loading(site)
    topic.disconnect()
    assert "kept under their keys" in refusal(topic, site, "--no-keys")
    assert "take a snapshot" in topic.connect(site, stderr=subprocess.PIPE, text=True).stderr.readline()
    after_writing(topic, tally, row("r", 6, 2, snapshot="first"))
    assert after_writing(topic, tally, row("r", 6, 4, snapshot="last")) == {1: 0, 2: 1, 3: 0, 4: 1}
    status, _ = (
        subprocess.check_output([PROGRAM, *words, "--to", site.addresses[0]], text=True)
        for words in (["status"], ["load", "--abandon"])
    )
    assert is_loading(site) and "move is unfinished" in status and "--abandon" not in status

    clear_old_rows(site, tmp_path, input)
    assert (is_loading(site), linked(site)) == (False, {2: 1, 4: 1})
    topic.disconnect()
    topic.connect(site, MOVE)
    tally.count()
    assert (after_writing(topic, tally, event("d", 7, 2)), is_loading(site)) == ({4: 1}, False)


def test_a_cluster_that_is_restored_from_before_the_move_gets_both_kinds_of_rows_and_says_loading(
    sites: Sites, folder: Path, topic: Topic
) -> None:
    tally = Tally(old := sites(nodes=1))
    topic.connect(old, SET_UP, "--no-keys")
    after_writing(topic, tally, event("c", 1, 1, link(1)))
    old.back_up(folder.as_uri())
    after_writing(topic, tally, event("c", 2, 2, link(2)))
    topic.disconnect()
    topic.connect(old, SET_UP, MOVE)
    for it in 3, 4:
        after_writing(topic, tally, event("c", it, it, link(it)))
    topic.disconnect()

    result_of((new := sites(nodes=1, empty=True)).begin_restore(folder.as_uri()))
    topic.connect(new, SET_UP)
    eventually(lambda: is_loading(new) and linked(new) == {1: 0, 2: 0, 3: 1, 4: 1})
    assert [it["sum"] for it in new.client().get("/v1/accounts/0/links")["links"]] == [1, 1, 0, 0]


def test_a_table_that_cannot_have_keys_can_go_on_without_them(sites: Sites, topic: Topic) -> None:
    tally = Tally(site := sites(nodes=1))
    topic.connect(site, SET_UP, "--no-keys")
    after_writing(topic, tally, event("c", 1, 1, link(1, delta=1)))
    topic.disconnect()
    moved = topic.connect(site, SET_UP, MOVE, stderr=subprocess.PIPE, text=True)
    # The first keyed connector of a broker also says that it has made the topic of notifications.
    assert any("reading changes" in line for line in moved.stderr)
    topic.write([event("c", 2, 2, link(2, delta=1))], partition=0)
    assert "--no-keys" in moved.communicate(timeout=100)[1]
    topic.connect(site, SET_UP, "--no-keys")
    tally.reaches(2)
    assert (linked(site), is_loading(site)) == ({1: 0, 2: 0}, False)
