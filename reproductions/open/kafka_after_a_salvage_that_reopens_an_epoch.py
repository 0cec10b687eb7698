#!/usr/bin/env python3
"""The connector sends a batch in each of nine epochs. A salvage loses those of epochs 2 and 7, and reopens epoch 2,
while the others keep theirs. The connector does not expect batches ahead of the open epoch. Name a case to run
only that.

links  This holds, since no epoch is reopened. Each epoch must reflect the offsets that are published for it.
flags  Epoch 6 flags an account, and epoch 7 clears it. The clearing is sent again too early, so the flag stays.

With --control, only the batch of epoch 8 is lost.
"""

import random
import sys
import time
from typing import Any

from backups_harness import Site
from harness import cannot_tell, digest, json_lines, rings_of, verdict
from kafka_harness import CONTROL, Topic, running_broker

ids = [random.getrandbits(60) for _ in range(9)]
LOST = [8] if CONTROL else [2, 7]
RECORDS = {
    "links": [[f"{it},{it + 1},1"] for it in ids],
    "flags": [[f"{it},true", *{6: ["7,true"], 7: ["7,false"]}.get(epoch, [])] for epoch, it in enumerate(ids)],
}


def wrong_answers(broker: Any, name: str) -> list[str]:
    with Site(1, "--workers", 2) as old, Site(1, "--workers", 2) as new:
        topic = Topic(broker, old.form(), name)
        topic.connect("--input", name)
        for records in RECORDS[name]:
            topic.write([it.encode() for it in records])
            time.sleep(1.2)
            old.epoch()
        topic.disconnect()
        old.kill(0)
        new.kill(0)
        for epoch in LOST:
            for segment in (old.data(0) / "tidewater-fragments").iterdir():
                segment.write_bytes(segment.read_bytes().replace(ids[epoch].to_bytes(8, "little"), b"damaged!"))
        report = json_lines(new.must("salvage", new.folder / "c", old.data(0), "--json"))[-1]
        if [it["epoch"] for it in report["missing_batches"]] != LOST:
            cannot_tell(f"the salvage reports {report}")
        new.data = lambda node: new.folder / f"c/node-{node}"
        new.start(0)
        new.status()
        topic.cluster = new
        topic.connect("--input", name)
        time.sleep(3)
        for _ in range(10):
            new.epoch()
            time.sleep(1)
        topic.disconnect()
        if name == "flags":
            return ["the cleared account is flagged"] * new.insist("GET", "/v1/accounts/7")["flagged"]
        return [
            f"epoch {it['epoch']} does not reflect its offsets {it['offsets']}"
            for it in topic.read(".announcements")
            if it["offsets"] and it["digest"] != digest(rings_of({(id, id + 1): 1 for id in ids[: it["offsets"][0]]}))
        ]


with running_broker() as broker:
    names = [it for it in RECORDS if it in sys.argv] or RECORDS
    wrong = [it for name in names for it in wrong_answers(broker, name)]
    verdict(not wrong, "; ".join(wrong) or "all is as before the salvage")
