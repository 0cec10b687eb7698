#!/usr/bin/env python3
# Runs only when named.
"""One node with 1 GiB takes 20,000 changes a second from eight `replay --part` producers, and is mostly idle. It is
paused for 15 s. The producers then send ahead, and fill the room that later epochs may take. A batch for the very
next epoch gets `429`, and sleeps for over a second, though its epoch opens a moment later. So one epoch closes in
each such sleep, and the delay never shrinks.

The control gives the node a budget of 16 GiB, so that all that is sent ahead fits. `--parts 1 --rate 60` shows the
same with one producer of larger epochs.
"""

import argparse
import time

from harness import cannot_tell, run, verdict, within
from returning_harness import Feed, Local, replies

PAUSE, WATCH = 15, 30

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--parts", type=int, default=8)
parser.add_argument("--rate", type=int, default=20, help="thousands of changes in an epoch")
options = parser.parse_args()

cluster = Local(1)
cluster.node_flags = ("--threads", 2, "--memory", "16GiB" if options.control else "1GiB")
with cluster:
    parts = [f"{part}/{options.parts}" for part in range(options.parts)]
    files = [cluster.folder / f"part-{part}.csv" for part in range(options.parts)]
    workload = ["--shape", "identity", "--scale", 0.0005, "--rate", options.rate, "--epochs", 75]
    for part, file in zip(parts, files, strict=False):
        file.write_text(run(cluster.binary, "generate", *workload, "--part", part))
    replay = [cluster.binary, "replay", "--to", cluster.addresses, "--epoch-every", "1s"]
    feeds = [Feed(*replay, file, "--part", part) for part, file in zip(parts, files, strict=False)]
    first = feeds[0]

    def delay():
        return first.epochs[first.latest()]["latency_ms"] / 1000

    if within(60, lambda: first.latest() >= 4) is None or delay() > 1:
        cannot_tell("the node did not keep up before the pause")
    cluster.pause(0, PAUSE)
    began, before = time.time(), first.latest()
    took = within(WATCH, lambda: first.latest() >= before + PAUSE and delay() < 2)
    epochs, seconds, metrics = first.latest() - before, time.time() - began, cluster.metrics(0)
    for feed in feeds:
        feed.stop()
    verdict(
        took is not None,
        f"{epochs} epochs in the {seconds:.0f} s after a pause of {PAUSE} s, "
        f"with {replies(metrics, 429):.0f} replies of 429; "
        f"the last was {delay():.1f} s late",
    )
