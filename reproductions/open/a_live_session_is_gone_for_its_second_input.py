#!/usr/bin/env python3
"""A session sends links in every epoch, so it is far from its end. After 320 epochs it sends its first flag.
Meanwhile another session has sent one batch, and has ended.

The flag gets `410` with the outcome `unknown`, at every attempt, though its id is new and the session's links are still
taken. The manual says that a session ends 300 epochs after its last batch. `--control` leaves out the other session.
"""

import json

from harness import cannot_tell, csv, verdict
from stress_harness import CONTROL, Aged, Line

with Aged(1, "--workers", 2) as cluster:
    line, name = Line(cluster, 0), cluster.status()["cluster"]

    def send(to, session, sequence, body):
        return line.insist("PUT", f"/v1/inputs/{to}/batches/session~0~{name}~{session}/{sequence}", body)

    if not CONTROL:
        send("links", "brief", 0, csv([(8, 9, 1)]))
    for epoch in range(320):
        if send("links", "steady", epoch, csv([(1, 2, 1)]))[0] != 200 or cluster.finish(epoch)[0] is None:
            cannot_tell(f"epoch {epoch} failed")
    flag, text = send("flags", "steady", 320, csv([(1, "true")], "account,value"))
    link = send("links", "steady", 321, csv([(1, 2, 1)]))[0]
    verdict(
        flag == 200,
        f"the session's new flag got {flag} ({json.loads(text).get('outcome', 'saved')}), and its next link {link}",
    )
