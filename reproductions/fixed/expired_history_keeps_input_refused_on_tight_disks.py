#!/usr/bin/env python3
# Runs only when named.
"""Input stayed refused on disks that history has filled, after that history has expired.

Three nodes on disks of 230 MiB take sightings of 1.5 s among new text ids, until the disks refuse. Then nothing is sent
for 55 s, so every sighting has lapsed and all promised history has passed. One tiny batch should now be taken.
If not, the disks are grown to show how small the next checkpoint is. With --control the disks have 400 MiB."""

import random
import sys
import time

from fraud_kit import now_ms, stamp
from harness import run, verdict
from limits_kit import OnVolumes

DISK = 400 if "--control" in sys.argv else 230

with OnVolumes(3, 1024, "--workers", "3", "--ids", "text", every="100ms", threads=1, disk_mib=DISK) as cluster:
    cluster.fill("flags", "account,value\n" + "".join(f"hub{i},true\n" for i in range(50)))
    count = refused = 0
    while count < 600_000 and refused < 150:
        until = stamp(now_ms() + 1500)
        rows = (f"hub{i % 50},device-{count + i:012}-{random.getrandbits(64):x},{until}\n" for i in range(1500))
        refused += not cluster.takes("sightings", "from,to,until\n" + "".join(rows))
        count += 1500
        time.sleep(0.05)
    print(count, "rows offered;", cluster.summary())
    time.sleep(55)
    is_taken = cluster.takes("flags", "account,value\nq,true\n", 10)
    status = cluster.any_status()
    print(cluster.summary(), status["checkpoint"], status["warning"])
    later = None
    if not is_taken:
        for node in range(3):
            run("mount", "-o", "remount,size=600m", cluster.data(node).parent)
        for _ in range(40):
            cluster.takes("flags", "account,value\nq,true\n")
            time.sleep(0.5)
        later = cluster.any_status()["checkpoint"]
verdict(is_taken, f"taken: {is_taken}; checkpoint {status['checkpoint']}, once grown {later}")
