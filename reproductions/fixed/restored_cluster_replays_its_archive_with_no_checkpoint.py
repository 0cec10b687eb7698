#!/usr/bin/env python3
# Runs only when named.
"""A cluster with a small graph and an archive takes 80 s of steady changes. It is restored, and `form` reports success
within seconds. But the new cluster has yet to compute all the input since the last backup, which by default is up to an
hour's, and it saves nothing on the way. It is ready by `/readyz`, but answers no look-up and announces nothing. Its
node is restarted after 20 s, which begins the replay again. An epoch that closed at once is then still not announced 30
s after the node is back.

With --control, the archive has a backup every 5 s.
"""

import io
import json
import sys
import tempfile
import time

import numpy
import pyarrow
from backups_harness import Site
from harness import verdict

random = numpy.random.default_rng(1)


def send(site, ends, delta):
    table, body = (
        pyarrow.table({"from": ends[0], "to": ends[1], "delta": numpy.full(len(ends[0]), delta)}),
        io.BytesIO(),
    )
    with pyarrow.ipc.new_stream(body, table.schema) as stream:
        stream.write_table(table)
    path = f"/v1/inputs/links/batches/steady/{next(site.sequence)}"
    while True:
        connection = site.connect(0, 60)
        connection.request("PUT", path, body.getvalue(), {"Content-Type": "application/vnd.apache.arrow.stream"})
        reply = json.load(connection.getresponse())
        connection.close()
        if "status" not in reply:
            return reply["epoch"]
        time.sleep(0.1)


with tempfile.TemporaryDirectory() as folder:
    url, every = f"file://{folder}/store", "5s" if "--control" in sys.argv else "1h"
    old = Site(1, "--workers", 3, "--keep", "0s", "--archive", url, "--archive-keep", every, "--backup-every", every)
    settings = old.folder / "c/cluster.toml"
    settings.write_text(settings.read_text().replace('"manual"', '"20ms"'))
    with old:
        old.form()
        end, present = time.time() + 80, []
        while time.time() < end:
            present.append(random.integers(0, 2**60, (2, 10_000)))
            epoch = send(old, present[-1], 1)
            if len(present) > 10:
                epoch = send(old, present.pop(0), -1)
        old.await_archive(epoch)

    with Site(1, "--workers", 3, "--keep", "0s") as new:
        began = time.time()
        new.must("form", new.folder / "c", "--from", url, timeout=600)
        print(f"the restore succeeded after {time.time() - began:.0f} s")
        epoch = new.status()["open_epoch"]
        new.insist("POST", f"/v1/epochs/{epoch}/close")
        time.sleep(20)
        print(
            "after 20 s, /readyz says",
            new.request(0, "GET", "/readyz")[0],
            "and the checkpoint is",
            new.status()["checkpoint"],
        )
        new.kill(0)
        new.start(0)
        announcement, seconds = new.finish(epoch, 45)
        took = f"{seconds:.0f} s" if announcement else "over 45 s"
        verdict(announcement and seconds <= 30, f"the first new epoch took {took} once the node was back")
