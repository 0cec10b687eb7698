#!/usr/bin/env python3
# Runs only when named.
# Needs 6 GiB.
"""Thirteen nodes have links of 100 Mbit/s, and take 1,000 tiny batches a second. Six are paused for 20 s, and so miss
under 3 MB of the log. The other seven keep up. The six are then resumed, and nothing else fails.

The leader sends each a message of 1 MiB. Its small probes overtake that, and the answers have it queue copy after copy.
The nodes gain about three entries a second, and do not serve again. The copies fill the leader's link and its memory,
and epochs stop. With `--nodes 7` epochs go on, and the rest is the same.

The control pauses them for 4 s, so that they miss less than one such message.
"""

import argparse
import time
from itertools import pairwise

from harness import verdict, within
from returning_harness import Linked, miss_the_log, sent

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--nodes", type=int, default=13)
parser.add_argument("--pause", type=int, default=20)
parser.add_argument("--rate", default="100mbit", help="empty for no limit")
parser.add_argument("--memory", default="1GiB")
parser.add_argument("--watch", type=int, default=60)
options = parser.parse_args()

cluster = Linked(options.nodes, "--workers", 2, "--replicas", 1)
cluster.node_flags = ("--threads", 1, "--memory", options.memory)
with cluster:
    pause = 4 if options.control else options.pause
    feed, away, staying, missed = miss_the_log(cluster, (options.nodes - 1) // 2, pause, options.rate)
    before, epoch, began = cluster.all_metrics(staying), feed.latest(), time.time()
    usual = sent(before[staying[0]], "payload") / (epoch + 1)
    cluster.thaw(away)
    time.sleep(2)
    took = within(options.watch - 2, lambda: time.sleep(0.5) or cluster.count("/servingz", away) == len(away))
    seconds, after, serving = time.time() - began, cluster.all_metrics(staying), cluster.count("/servingz", away)
    feed.stop()
    queued = max(sent(after[node], "payload") - sent(before[node], "payload") for node in staying) - usual * seconds
    grown = max(after[node].get("memory_used_bytes", 0) - before[node]["memory_used_bytes"] for node in staying)
    elections = max(it.get("ledger_term", 0) for it in after.values()) - before[staying[0]]["ledger_term"]
    is_short = "refusing input why=memory is short" in (cluster.folder / f"{staying[1]}.log").read_text()
    times = max(0, queued) / (missed * len(away))
    heard = [began, *(it["at"] for it in list(feed.epochs.values()) if it["at"] > began), began + seconds]
    gap = max(later - earlier for earlier, later in pairwise(sorted(heard)))
    print(
        f"{feed.latest() - epoch} epochs, up to {gap:.0f} s apart, and {elections:.0f} elections"
        + "; input was refused for memory" * is_short
    )
    verdict(
        took is not None and seconds < 30 and times < 4,
        f"{serving} of {len(away)} serve after {seconds:.0f} s; each missed {missed / 1e6:.1f} MB, and a leader queued "
        f"{times:.1f} bytes for each byte missed, and grew by {grown / 2**20:.0f} MiB",
    )
