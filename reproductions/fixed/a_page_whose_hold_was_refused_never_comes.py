#!/usr/bin/env python3
# Runs only when named.
# Racy: a page must be in the making just as the majority returns.
"""The node that has the only worker loses its majority for 5 s, while clients read pages of announced epochs.
Every read must get a reply. With --control no node is paused.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, csv, verdict

with Cluster(3, "--workers", 1, "--ids", "text") as cluster:
    cluster.put(csv([("h", f"account-{it}", 1) for it in range(30_000)]))
    hung = 0
    for last in range(18, 76, 19):
        for epoch in range(last - 18, last + 1):
            cluster.finish(epoch)
        [asked] = [it["id"] for it in cluster.insist("GET", "/v1/status")["nodes"] if it["workers"]]
        others = [it for node, it in cluster.processes.items() if node != asked and "--control" not in sys.argv]

        def hangs(epoch: int, node: int = asked) -> bool:
            end, path = time.time() + 4, f"/v1/rings/h/members?limit=10000&epoch={epoch}"
            while time.time() < end:
                if cluster.request(node, "GET", path, timeout=35)[0] is None:
                    return True
            return False

        for process in others:
            process.send_signal(signal.SIGSTOP)
        time.sleep(3.5)
        with ThreadPoolExecutor(12) as pool:
            readers = pool.map(hangs, range(last - 11, last + 1))
            time.sleep(1.5)
            for process in others:
                process.send_signal(signal.SIGCONT)
            hung += sum(readers)
    verdict(not hung, f"{hung} readers had no reply in 35 s")
