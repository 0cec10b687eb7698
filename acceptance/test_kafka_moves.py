"""A connector that is moved to another cluster repeats nothing, and harms no cluster that is still in use."""

import subprocess
from collections.abc import Callable
from pathlib import Path

from backup_sites import Site, result_of
from broker import Topic
from cluster import eventually
from connector import Tally, feed_in_rounds, refusal, wait_for_round, why_it_stops

Sites = Callable[..., Site]


def test_a_cluster_that_was_loaded_with_exports_gets_only_the_later_records(sites: Sites, topic: Topic) -> None:
    topic.connect(old := sites())
    feed_in_rounds(topic, Tally(old), [1, 2])
    wait_for_round(topic, start=2, end=2)
    topic.disconnect()
    moved = "--name", "moved", "--continue-from", topic.name
    assert "has fed this cluster" in refusal(topic, old, *moved)

    tally = Tally(new := sites())
    new.client().send([(0, 1, 1), (0, 2, 1)])
    topic.write([b"0,1,-1"], partition=0)
    assert "--continue-from" in refusal(topic, new)
    topic.connect(new, *moved)
    tally.reaches(3)
    assert new.client().ring(0).size == 2


def test_one_name_does_not_feed_a_cluster_and_its_restored_copy_at_once(
    sites: Sites, folder: Path, topic: Topic
) -> None:
    tally = Tally(live := sites())
    first = topic.connect(live, stderr=subprocess.PIPE, text=True)
    feed_in_rounds(topic, tally, [1])
    live.back_up(folder.as_uri())
    result_of((drill := sites(empty=True)).begin_restore(folder.as_uri()))

    second = topic.connect(drill, stderr=subprocess.PIPE, text=True)
    eventually(lambda: tally.count() and second.poll())
    assert "still feeding" in why_it_stops(second)
    feed_in_rounds(topic, tally, [2])

    # While no epoch closes, nothing shows that the first is running.
    eventually(lambda: topic.read(".announcements")[-1]["epoch"] == tally.counted - 1)
    topic.connect(drill)
    eventually(lambda: topic.read(".progress")[-1]["cluster"] == drill.status()["cluster"])
    topic.write([b"0,3,1"])
    assert "has moved on" in why_it_stops(first)


def test_a_token_with_other_rights_repeats_no_announcement_after_a_restore(
    sites: Sites, folder: Path, topic: Topic
) -> None:
    def publish(site: Site, token: str) -> None:
        (file := site.folder / "connector.token").write_text(token)
        topic.connect(site, "--ca", site.folder / "ca.pem", "--token-file", file)
        last = site.pass_epochs(2)[-1].epoch
        eventually(lambda: any(it["epoch"] == last for it in topic.read(".announcements")))
        topic.disconnect()

    topic.create(".announcements")
    publish(old := sites(secure=True), old.token("admin"))
    old.back_up(folder.as_uri())
    result_of((new := sites(secure=True, empty=True)).begin_restore(folder.as_uri()))
    publish(new, new.client("admin").tokens.add("admin-2", send="links"))
    assert [(it["epoch"], it.get("gap")) for it in topic.read(".announcements")] == [(it, None) for it in range(4)]
