"""Records that a real Debezium wrote in `seeded_debezium.py`, among races, crashes and snapshots, are written again."""

import contextlib
import json
import lzma
from collections.abc import Callable
from pathlib import Path

import kafka
import pytest
from backup_sites import Site
from broker import Broker, Topic
from cluster import eventually
from debezium_record import Record, bare, look

STORMS = sorted(Path(__file__).with_name("storms").iterdir())
SLICES = 8


@pytest.mark.parametrize("file", STORMS, ids=[it.name.split(".")[0] for it in STORMS])
def test_each_epoch_has_the_rows_of_its_offsets_and_the_last_has_the_table(
    file: Path, sites: Callable[..., Site], broker: Broker
) -> None:
    storm, site, name = json.loads(lzma.decompress(file.read_bytes())), sites(nodes=1), file.name.split(".")[0]
    records = [(it, at, key and key.encode(), value.encode()) for it, at, key, value in storm["records"] if value]
    records.sort(key=lambda it: bare(it[3])["ts_ns"])
    partitions, written = 1 + max(it[0] for it in records), []
    with broker.admin() as admin:
        admin.create_topics([kafka.admin.NewTopic(name, partitions, 1)])
    with contextlib.closing(Topic(broker, name)) as topic:
        topic.connect(site, "--debezium-set-up", "--columns", "from=payer,to=payee")
        ends, looks = [0] * partitions, []

        def links_at_the_end() -> list[object] | None:
            epoch, links = look(site)
            found = eventually(lambda: [it for it in topic.read(".announcements") if it["epoch"] == epoch])
            assert topic.connectors[-1].poll() is None
            return [links] if found[0]["offsets"] == ends else None

        for number in range(SLICES):
            for partition, _, key, value in records[
                number * len(records) // SLICES : (number + 1) * len(records) // SLICES
            ]:
                topic.producer.send(name, value, key, partition=partition)
                written.append((partition, ends[partition], key, value))
                ends[partition] += 1
            topic.producer.flush()
            looks.append((ends[:], *eventually(links_at_the_end)))
    record = Record(written)
    assert record.repeats > 100 and looks[-1][1] == set(map(tuple, storm["table"]))
    for offsets, links in looks:
        must, may = record.at(offsets)
        assert must <= links <= may, offsets
