# Runs only when named.
# Needs nft.
# Racy: in most runs, both thin nodes lose their workers in time.
"""Two followers of five come to receive only 1 Mbit/s, through queues that are long enough to lose next to nothing.
Producers send 9,000 links a second to the other three, which are sound, and a majority.

Both must lose their workers, or one would restore and replay over its link for about a minute. The control cuts the
two off altogether. With --one, only one node has a thin link.
"""

import itertools
import random
import sys
import time

from harness import verdict
from net_harness import Routed, between, spawn
from recovery_harness import random_pairs

RATE, QUEUE = [word for word in sys.argv[1:] if word[0] != "-"] or ["1mbit", "5s"]

with Routed(5, "--workers", 10, every="1s") as cluster:
    cluster.put(random_pairs(0, 50_000, 10**7, delta=1).write_csv())
    leader = cluster.status()["leader"]
    slow = [node for node in range(5) if node != leader][: 1 if "--one" in sys.argv else 2]
    sound, acknowledged, heard = [node for node in range(5) if node not in slow], [], []

    def produce(producer):
        for sequence in itertools.count():
            body = random_pairs(producer * 10**6 + sequence, 300, 10**7, delta=1).write_csv()
            path = f"/v1/inputs/links/batches/p{producer}/{sequence}"
            while cluster.request(random.choice(sound), "PUT", path, body, timeout=60)[0] != 200:
                time.sleep(0.2)
            acknowledged.append(time.time())
            time.sleep(0.1)

    for producer in range(3):
        spawn(produce, producer)
    time.sleep(8)
    if "--control" in sys.argv:
        cluster.cut(between(slow, range(5)))
    for node in slow:
        cluster.thin(node, RATE, "in", QUEUE)
    began, closed_at, longest, worst = time.time(), {}, 0, {}
    while time.time() < began + 90:
        status = cluster.status(*sound)
        if status and (awaited := status["announced_epoch"] + 1) < status["open_epoch"]:
            for epoch in range(awaited, status["open_epoch"]):
                closed_at.setdefault(epoch, time.time())
            if time.time() - closed_at[awaited] > longest:
                longest, worst = time.time() - closed_at[awaited], status
        time.sleep(0.2)
    refused = max(b - a for a, b in itertools.pairwise(acknowledged + [time.time()]))
    print("thin:", slow, "members:", [it["nodes"] for it in worst.get("generations", [])], worst.get("holding_back"))
    verdict(max(longest, refused) < 30, f"a closed epoch waited {longest:.0f} s, and input {refused:.0f} s")
