#!/usr/bin/env python3
# Runs only when named.
"""Sends the shipped `cycles` one batch: a chain of 2,000 payments among accounts that were numbered in turn.

Release edfac79 announces that in 2 s. With --control, the same accounts come in a random order along the chain.
"""

import random
from pathlib import Path

from harness import csv, product, verdict
from jobs_harness import CONTROL, JobCluster

accounts = list(range(1_100_000, 1_102_001))
if CONTROL:
    random.Random(1).shuffle(accounts)
with JobCluster(Path(product("cycles")).with_name("cycles"), 3, "--workers", 6) as cluster:
    cluster.put(csv((payer, payee, 1) for payer, payee in zip(accounts, accounts[1:], strict=False)), "payments")
    announcement, seconds = cluster.finish(0, 60)
    outcome = f"took {seconds:.1f} s" if announcement else "was not announced in 60 s"
    verdict(announcement, f"an epoch of 2,000 payments {outcome}, and the nodes took {cluster.peak_mib()} MiB")
