#!/usr/bin/env python3
"""P28: "An announced epoch can be read on any node."

One link of three nodes, between the leader and a follower, ends every connection at once. The follower, which reaches
the third node, has 30 s to give its status, an epoch's changes and an acknowledgement. It then does so again after a
restart, when it has no connection to the leader to begin with. The leader must stay the same.
"""

import json
import time

from harness import Proxied, cannot_tell, csv, verdict, within

cut = set()

with Proxied(3, "--workers", 6, resets=lambda pair, _: pair == cut) as cluster:
    leader_of = lambda node: json.loads(cluster.request(node, "GET", "/v1/status")[1]).get("leader")
    cluster.put(csv([(1, 2, 1), (2, 1, 1)]))
    if not cluster.finish(0, seconds=30)[0]:
        cannot_tell("the first epoch was not announced")
    leader = leader_of(0)
    node = (leader + 1) % 3
    cut.update({leader, node})
    requests = [
        ("GET", "/v1/status"),
        ("GET", "/v1/epochs/0/changes"),
        ("PUT", "/v1/inputs/links/batches/cut/0", csv([(3, 4, 1)])),
    ]
    serves = lambda: all(cluster.request(node, *request, timeout=6)[0] == 200 for request in requests)
    time.sleep(2)
    first = within(28, serves)
    cluster.kill(node)
    cluster.start(node)
    second = within(30, serves)
    if first is None or second is None:
        verdict(False, f"node {node} still said {cluster.request(node, 'GET', '/v1/status')[0]} after 30 s")
    verdict(leader_of(node) == leader, f"it served {first + 2:.0f} s after the cut, and {second:.0f} s after its restart")
