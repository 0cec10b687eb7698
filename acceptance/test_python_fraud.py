"""A fraud team's work from Python, on real nodes: its inputs, alerts, evidence and text ids."""

import json
import subprocess
import sys
from datetime import datetime, timedelta, timezone
from itertools import pairwise
from pathlib import Path

import pandas
import polars
import pytest
import tidewater
from test_python_reads import announce, rows

NOON, HOUR = datetime(2020, 1, 1, 12, tzinfo=timezone.utc), timedelta(hours=1)


def test_the_guide_goes_from_a_frame_of_uuids_to_a_frozen_ring_and_its_evidence(start_cluster, tmp_path):
    cluster = start_cluster("100ms", more_flags=["--ids", "text", "--kinds", "customer,device"])
    example = Path(__file__).parents[1] / "python/examples/investigate.py"
    said = subprocess.check_output([sys.executable, example, cluster.addresses[0]], cwd=tmp_path, text=True)
    a, b, c = (f"customer:00000000-0000-0000-0000-00000000000{number}" for number in range(3))
    path = [c, "device:laptop", b, "device:phone", a]
    assert said.splitlines() == [f"freezing {b}: {path[2:]}", f"freezing {c}: {path}"]
    evidence = json.loads((tmp_path / "evidence.json").read_text())
    assert (sorted(evidence["members"]), evidence["flagged_members"]) == (sorted(path), [a])
    assert (evidence["kinds"], len(evidence["links"])) == ({"customer": 3, "device": 2}, 4)


def test_tables_of_times_and_booleans_give_alerts_that_outlast_a_restart(start_cluster):
    cluster = start_cluster()
    client = cluster.client()
    just_after = pandas.Timestamp(NOON + HOUR).tz_convert("Asia/Tokyo") + pandas.Timedelta(1, "ns")
    client.send(pandas.DataFrame({"from": [1], "to": [2], "until": [just_after]}), input="sightings")
    naive = (NOON + HOUR).replace(tzinfo=None)
    client.send(polars.DataFrame({"from": [2], "to": [3], "until": [naive]}), input="sightings")
    client.send([(8, 9, NOON + 9 * HOUR)], input="sightings")
    client.send(pandas.DataFrame({"account": [1, 8], "value": [True, False]}), input="flags")
    with pytest.raises(tidewater.Refused, match="column `until`: must be a time"):
        client.send([(4, 5, 1_600_000_000)], input="sightings")
    announce(client, 0, at=NOON)
    chain = announce(client, 1, at=NOON + HOUR).chain
    cluster.copy_disks()
    announce(client, 2, at=NOON + 2 * HOUR)

    alerts = client.alerts(0)
    assert rows(next(alerts).rings) == [(1, 3, 1, [1], [], [1, 2, 3], [], False, [])]
    assert rows(next(alerts).rings) == [
        (1, 2, 1, [1], [1], [], [3], False, []),
        (3, 1, 0, [], [1], [], [1, 2], False, []),
    ]
    last = next(cluster.client().alerts(2, after=chain, max_size=1))
    assert (last.closed_at, rows(last.rings)) == (NOON + 2 * HOUR, [(1, 1, 1, [1], [1], [], [2], False, [])])
    assert (client.ring(3, 0).flagged, client.path_to_flagged(3, 0), client.path_to_flagged(3)) == (1, [3, 2, 1], None)
    assert rows(client.rings(1, flagged=True)) == [(1, 2, 1)]
    assert rows(client.links(9)) == [(9, 8, 0, NOON + 9 * HOUR, None)]
    assert rows(client.export("sightings")) == [(8, 9, NOON + 9 * HOUR)]


def test_any_text_is_an_id_and_comes_back_as_it_was_sent(start_cluster):
    client = start_cluster(more_flags=["--ids", "text"]).client()
    ids = ["007", "7", " a", "a/b?c#d%", 'say "hi",\n', "..", "é" * 127]
    updates = client.follow(after=(0, announce(client, 0).chain))
    announce(client, 1, [(a, b, 1) for a, b in pairwise(ids)])
    ring = client.ring("..")
    assert sorted(client.members(ring)) == sorted(ids) and client.path(ids[0], ids[-1]) == ids
    assert {client.ring(account) for account in ids} == {ring}
    others = sorted((account, ring.id) for account in ids if account != ring.id)
    assert sorted(rows(client.export("rings"))) == others
    assert sorted(row[1:] for row in rows(next(updates).rows)) == others
    found = client.lookup([ids[-1], "never seen"] * 6000)
    assert rows(found) == [(ids[-1], ring.id, 7, 0, None), ("never seen", "never seen", 1, 0, None)] * 6000
    assert client.evidence("never seen")["members"] == ["never seen"]
    for bad in ("", "x" * 256):
        with pytest.raises(tidewater.Refused, match="1 to 255 bytes"):
            client.send([(bad, "7", 1)])


def test_pages_of_several_megabytes_are_read(start_cluster):
    client = start_cluster(more_flags=["--ids", "text"]).client()
    hub, *spokes = (f"{number:0255}" for number in range(5001))
    client.send([(hub, True)], input="flags")
    announce(client, 0, [(hub, spoke, 1) for spoke in spokes])
    announce(client, 1, [(hub, spoke, -1) for spoke in spokes[:200]])
    assert len(next(client.alerts(1)).rings) == 201
    assert len(client.links(hub, epoch=0)) == 5000
    assert client.lookup(spokes)["size"].to_pylist() == [1] * 200 + [4801] * 4800


def test_each_part_that_a_large_ring_sheds_lists_the_smallest_that_it_lacks(start_cluster):
    client = start_cluster().client()
    client.send([(0, True)], input="flags")
    announce(client, 0, [(0, to, 1) for to in range(1, 1200)])
    announce(client, 1, [(0, to, -1) for to in (5, 1100, 1101, 1102)])
    alerts = next(client.alerts(1)).rings
    smallest = list(range(1000))
    assert alerts["left"].to_pylist() == [[5, 1100, 1101, 1102], [*range(5), *range(6, 1001)], *[smallest] * 3]
    assert "left_as" not in alerts.column_names
