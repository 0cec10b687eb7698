#!/usr/bin/env python3
# Runs only when named.
"""A producer starts after a backup, and so names its session after a later epoch. The backup is restored, and the
producer resends its acknowledged batch under the same id, as step 5 of docs/backups.md says. It gets `409 epoch-ahead`
until the new cluster has closed as many epochs as the old one had: hours, after a nightly backup.

With --control, the session begins before the backup.
"""

import sys
import tempfile

from backups_harness import Site
from harness import csv, verdict

with tempfile.TemporaryDirectory() as folder:
    url, rows = f"file://{folder}/store", csv([(2, 3, 1)])
    with Site(1, "--workers", 2) as old:
        old.form().epoch(csv([(1, 2, 1)]))
        status = old.status()
        old.back_up(url)
        for _ in range(50):
            old.epoch()
        status = status if "--control" in sys.argv else old.status()
        path = f"/v1/inputs/links/batches/session~{status['open_epoch']}~{status['cluster']}~a/0"
        old.insist("PUT", path, rows)
    with Site(1, "--workers", 2) as new:
        new.must("form", new.folder / "c", "--from", url)
        new.epoch()
        code, text = new.request(0, "PUT", path, rows, timeout=30)
        verdict(code == 200, f"the resent batch gets {code} {text}")
