#!/usr/bin/env python3
# Runs only when named.
"""After a restore, connectors for `links` and `unlinks` resend in no common order, so the final rings are wrong.

After a backup, 1-2 is linked and later unlinked, and 3-4 is unlinked and later linked, each step in an epoch of its
own. The cluster is lost and restored, and both connectors are pointed at the new one, as docs/kafka.md says. Each
reports that it "now has every batch". But either the cleared link is back, or the live one is gone, in whichever order
they are started. --links-first starts them in turn.

With --control, the backup is made after those steps.
"""

import sys
import tempfile

from backups_harness import Site
from harness import cannot_tell, run, verdict, within
from kafka_harness import CONTROL, Cluster, Topic, running_broker


class Empty(Cluster):
    __enter__ = Site.__enter__


def feed(topic, *rows):
    topic.write(rows)
    if stop := topic.drain():
        cannot_tell(stop)


with running_broker() as broker, tempfile.TemporaryDirectory() as store:
    with Cluster(every="200ms") as old:
        links, unlinks = topics = [Topic(broker, old, name) for name in ("links", "unlinks")]
        for topic in topics:
            topic.connect("--input", topic.name)
        feed(links, b"3,4,1")
        feed(unlinks, b"8,9")
        run(old.binary, "backup", f"file://{store}", "--to", old.addresses)
        feed(links, b"1,2,1")
        feed(unlinks, b"1,2", b"3,4")
        feed(links, b"3,4,1")
        if CONTROL:
            run(old.binary, "backup", f"file://{store}", "--to", old.addresses)
        expected = old.export("links")
        for topic in topics:
            topic.disconnect()
    with Empty() as new:
        run(new.binary, "form", new.folder / "c", "--from", f"file://{store}")
        for topic in topics:
            topic.cluster, topic.log = new, new.folder / f"{topic.name}.log"
            topic.connect("--input", topic.name)
            if "--links-first" in sys.argv:
                within(10, lambda: "every batch" in links.log.read_text())
                new.settle()
        feed(links, b"7,7,1")
        feed(unlinks, b"8,9")
        found = new.export("links")
verdict(found == expected, f"the lost cluster had the links {expected}, and the restored one has {found}")
