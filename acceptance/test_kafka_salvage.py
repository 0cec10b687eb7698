"""After a salvage, the connector's missing batches go back among those that were kept."""

from collections.abc import Callable
from contextlib import suppress

import tidewater
from backup_sites import Site
from broker import Topic
from cluster import eventually
from connector import wait_for_round
from test_procedures import salvaged

CLEARED, OTHER = 0x0123456789ABCDEF, 0x0FEDCBA987654321
ROWS = [(1, True), (OTHER, True), (CLEARED, True), (CLEARED, False), (2, True)]
LOST = [1, 3]


def test_a_lost_clearing_follows_the_flag_that_was_kept(sites: Callable[..., Site], topic: Topic) -> None:
    topic.connect(old := sites(nodes=1), "--input", "flags")
    for epoch, row in enumerate(ROWS):
        topic.write([b"%d,%d" % row], partition=0)
        wait_for_round(topic, start=epoch + 1, end=epoch + 1)
        old.client().close(epoch)
    topic.disconnect()
    old.stop()
    for segment in (old.folder / "data-0" / "tidewater-fragments").iterdir():
        for account, value in (ROWS[it] for it in LOST):
            segment.write_bytes(segment.read_bytes().replace(account.to_bytes(8, "little") + bytes([value]), b"?" * 9))
    new, report = salvaged(sites, [old.folder / "data-0"])
    assert [it["epoch"] for it in report["missing_batches"]] == LOST
    topic.write([b"2,0"], partition=0)
    topic.connect(new.trust_order(), "--input", "flags")
    client = new.client()

    def has_applied_all() -> bool:
        with suppress(tidewater.Rejected):
            client.close(client.status()["open_epoch"])
        return topic.read(".progress")[-1]["spans"][0]["start"] == len(ROWS) + 1

    eventually(has_applied_all)
    client.close(last := client.status()["open_epoch"])
    assert sorted(client.export("flags", client.wait_for(last).epoch)["account"].to_pylist()) == [1, OTHER]
    changes = [client.wait_for(it).changes for it in range(last + 1)]
    assert changes[: len(ROWS)] == [1] * len(ROWS)
    eventually(lambda: topic.read(".announcements")[-1]["epoch"] == last)
    for it in topic.read(".announcements"):
        assert not it["offsets"] or it["offsets"][0] == sum(changes[: it["epoch"] + 1])
