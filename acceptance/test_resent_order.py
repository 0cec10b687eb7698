"""A restored or salvaged cluster takes contradicting rows only in their old epochs, until it is told otherwise."""

from collections.abc import Callable
from pathlib import Path

import pytest
import tidewater
from backup_sites import Site, result_of
from broker import Topic
from cluster import eventually
from connector import refusal
from test_kafka_unlinks import sums
from test_procedures import must, run, salvaged

Sites = Callable[..., Site]
ROWS = {"links": [(0, 1, 1), (0, 2, 1)], "unlinks": [(0, 1)]}
#: The old cluster took the links in epoch 1, and the unlink in epoch 2.
OLD_EPOCHS = {"links": 1, "unlinks": 2}


@pytest.fixture(params=["restore", "salvage"])
def heir(request: pytest.FixtureRequest, sites: Sites, folder: Path) -> Site:
    """A cluster that has nothing after epoch 0."""
    (old := sites(nodes=1)).pass_epochs(1)
    if request.param == "salvage":
        old.stop()
        return salvaged(sites, [old.folder / "data-0"])[0]
    old.back_up(folder.as_uri())
    result_of((new := sites(nodes=3, empty=True)).begin_restore(folder.as_uri()))
    return new


def resend(site: Site, name: str, is_pinned: bool) -> None:
    site.client().send(ROWS[name], input=name, batch_id=("desk", 0), epoch=OLD_EPOCHS[name] if is_pinned else None)


def linked_after_epoch_2(site: Site) -> set[int]:
    for epoch in 1, 2:
        site.client().close(epoch)
    site.client().wait_for(2)
    return set(sums(site)) & {1, 2}


def test_pinned_batches_give_the_old_result_in_any_order_and_others_are_refused(heir: Site) -> None:
    with pytest.raises(tidewater.Refused, match="pin it to its old epoch"):
        resend(heir, "unlinks", is_pinned=False)
    resend(heir, "unlinks", is_pinned=True)
    with pytest.raises(tidewater.Refused, match="trust-order"):
        resend(heir, "links", is_pinned=False)
    resend(heir, "links", is_pinned=True)
    assert linked_after_epoch_2(heir) == {2}
    heir.trust_order()
    heir.client().send([(0, 3, 1)])


def test_links_alone_need_no_epoch_but_then_no_unlink_can_be_placed_among_them(heir: Site) -> None:
    resend(heir, "links", is_pinned=False)
    heir.client().send([(1, True)], input="flags")
    with pytest.raises(tidewater.Refused, match="batches that named no epoch"):
        resend(heir, "unlinks", is_pinned=True)
    with pytest.raises(tidewater.Refused, match="trust-order"):
        heir.client().send([(1, False)], input="flags")
    heir.trust_order()
    resend(heir, "unlinks", is_pinned=True)
    assert linked_after_epoch_2(heir) == {2}


def test_load_and_the_connector_name_the_command_and_then_lose_nothing(
    sites: Sites, folder: Path, topic: Topic, tmp_path: Path
) -> None:
    def exported(name: str) -> list[tuple[object, ...]]:
        epoch = client.wait_for(client.status()["open_epoch"]).epoch
        return [tuple(it.values()) for it in client.export(name, epoch).to_pylist()]

    (old := sites(nodes=1, epoch_every="200ms")).client().send(ROWS["links"])
    old.client().wait_for(old.client().send([(1, True), (2, True)], input="flags"))
    old.back_up(folder.as_uri())
    result_of((new := sites(nodes=1, epoch_every="200ms", empty=True)).begin_restore(folder.as_uri()))
    (file := tmp_path / "a.csv").write_text("from,to\n0,1\n")
    load, client = ("load", file, "--input", "unlinks", "--to", new.addresses[0]), new.client()
    topic.write([b"1,false"], partition=0)
    assert "run `trust-order`" in run(*load).stderr
    assert "run `trust-order`" in refusal(topic, new, "--input", "flags")
    topic.connect(new.trust_order(), "--input", "flags")
    must(*load)
    eventually(lambda: [it[0] for it in exported("flags")] == [2])
    assert exported("links") == [(0, 2, 1)]
