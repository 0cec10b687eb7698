#!/usr/bin/env python3
# Runs only when named.
"""History is replayed with `at`. Somebody closes with `at=now` too early, so the operator restores the last replayed
epoch from the archive. After that epoch the old cluster refused a close without a time. The restored one takes it, and
jumps to the present for good: a sighting of the replayed days lapses, and the replay cannot go on.

With --control, the close after the restored epoch has a replayed time too.
"""

import sys
import tempfile

from backups_harness import Site
from harness import cannot_tell, verdict

with tempfile.TemporaryDirectory() as folder:
    url = f"file://{folder}/store"
    with Site(1, "--workers", 2, "--archive", url) as old:
        old.form().until(lambda it: it["archive"] and it["archive"]["backup_age_seconds"] is not None, "a backup")
        old.epoch("from,to,until\n1,2,2026-02-01T00:00:00Z\n", "sightings", at="2026-01-01T00:00:00Z")
        before = old.request(0, "POST", "/v1/epochs/1/close")[0]
        old.epoch(at="2026-01-02T00:00:00Z" if "--control" in sys.argv else "now")
        old.await_archive(1)
    with Site(1, "--workers", 2) as new:
        restored, refusal = new.restore(url, "--at", "2026-01-01T12:00:00Z")
        if refusal or restored["epoch"] != 0 or before == 200:
            cannot_tell(f"{before} {restored} {refusal}")
        new.status()
        after = new.request(0, "POST", "/v1/epochs/1/close", timeout=20)[0]
        verdict(after == before, f"a close of epoch 1 with no time got {before} before, and {after} after the restore")
