#!/usr/bin/env python3
# Runs only when named.
"""P140: looks up "bob " (or "bob2" with --control), who is linked to a fraudster. "bob" is not."""

from console_harness import CONTROL, console, find
from harness import Cluster, verdict

account = "bob2" if CONTROL else "bob "
with Cluster(3, "--workers", 4, "--ids", "text") as cluster:
    cluster.put(f'from,to,delta\n"{account}",mallory,1\nbob,alice,1\n')
    cluster.finish(cluster.put("account,value\nmallory,true\n", to="flags"))
    with console(cluster) as page:
        said = find(page, account)
    verdict("1 flagged" in said, said)
