#!/usr/bin/env python3
"""Three nodes of 512 MiB, at 60% of their limit, refuse to ignore an account that has all of their 1.5M links.

To cut those would take a bare majority past its budget, so the refusal is safe, and it names a budget that would do.
But an analyst cannot mend the false ring until then.
"""

import polars
from harness import Cluster, cannot_tell, verdict
from recovery_harness import offer, random_pairs

LINKS, ROWS, DEVICE = 1_500_000, 20_000, 10**9

with Cluster(3, "--workers", 6, environment={"TIDEWATER_MEMORY": "512MiB"}) as cluster:
    for sent in range(0, LINKS, ROWS):
        pairs = random_pairs(sent, ROWS, DEVICE, delta=1).with_columns(to=polars.lit(DEVICE))
        if not offer(cluster, "links", pairs.write_csv(), seconds=15):
            cannot_tell(f"only {sent} links were taken")
    if not cluster.finish(0)[0]:
        cannot_tell("the graph was not announced")
    is_taken = offer(cluster, "ignored", f"account,value\n{DEVICE},true\n")
verdict(is_taken, f"the row was {'taken' if is_taken else 'refused'}")
