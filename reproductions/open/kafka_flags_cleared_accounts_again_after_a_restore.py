#!/usr/bin/env python3
# Runs only when named.
"""A connector feeds `flags`. After a backup, five accounts are each flagged, and cleared in a later epoch. The cluster
is lost and restored, and the connector is pointed at the new one, as docs/kafka.md says. It sends the missing batches
back to back, so that a flag and its clearing share an epoch, in which `true` wins. It reports that the cluster "now has
every batch", but the cleared accounts are flagged for good.

With --control, the backup is made after the clearings, so nothing is sent again.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

from backups_harness import Site
from harness import cannot_tell, csv, product, verdict, within

os.environ["TIDEWATER_PROGRAM"] = str(product())
sys.path.insert(0, "acceptance")
from broker import Broker, Topic


def on_a_timer():
    site = Site(3, "--workers", 3)
    settings = site.folder / "c/cluster.toml"
    settings.write_text(settings.read_text().replace('"manual"', '"1s"'))
    return site


def flagged(site):
    code, text = site.request(0, "GET", "/v1/outputs/flags")
    return sorted(int(row.split(",")[0]) for row in text.split()[1:]) if code == 200 else None


def connect(site):
    flags = "--brokers", broker.address, "--topic", "flags", "--input", "flags", "--to", site.addresses
    topic.connectors.append(subprocess.Popen([site.binary, "kafka", *flags]))


def mark(site, account, value):
    topic.write([f"{account},{str(value).lower()}".encode()], partition=0)
    if within(60, lambda: (now := flagged(site)) is not None and (account in now) == value) is None:
        cannot_tell("a record was not applied")


with tempfile.TemporaryDirectory() as folder:
    url, output = f"file://{folder}/store", os.dup(1)
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
    (broker := Broker(Path(folder))).start()
    os.dup2(output, 1)
    topic = Topic(broker, "flags")
    try:
        with on_a_timer() as old:
            old.form().put(csv([(account, 100 + account, 1) for account in range(1, 6)]))
            connect(old)
            mark(old, 666, True)
            old.back_up(url)
            for account in range(1, 6):
                mark(old, account, True)
                mark(old, account, False)
            if "--control" in sys.argv:
                old.back_up(url)
            expected = flagged(old)
            topic.disconnect()
        with on_a_timer() as new:
            new.must("form", new.folder / "c", "--from", url)
            connect(new)
            mark(new, 999, True)
            found = [account for account in flagged(new) if account != 999]
    finally:
        topic.close()
        broker.kill()
    verdict(found == expected, f"the lost cluster had {expected} flagged, and the restored one has {found}")
