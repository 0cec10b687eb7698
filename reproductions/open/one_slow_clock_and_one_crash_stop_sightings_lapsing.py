#!/usr/bin/env python3
"""With one node of three down, one slow clock sets every closing time, so lapsed sightings link and cause final alerts.

`closed_at` is the latest time that a majority of the clocks had reached, and at most about a second early. A crash or a
wrong clock may cost time, but never a right answer.

Node 0's clock is an hour slow, which the others outvote. Node 2 is then killed. The leader now takes the earlier of the
two clocks that it hears, though the log has later times. A fraudster's sighting of 3 s is sent, and the close is
requested 8 s later. The epoch gets the time of the one before it, and its alert names the other account. Needs `cc`.

With --control no node is killed.
"""

import os
import sys
import time
from datetime import UTC, datetime

from harness import Cluster, cannot_tell, run, verdict

SLOW_CLOCK = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (!result && clock == CLOCK_REALTIME) time->tv_sec -= 3600;
    return result;
}
"""


class OneSlowClock(Cluster):
    def start(self, node: int) -> None:
        self.environment = dict(os.environ)
        if node == 0:
            self.environment["LD_PRELOAD"] = library = str(self.folder / "slow.so")
            run("cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-", "-ldl", input=SLOW_CLOCK)
        super().start(node)


with OneSlowClock(3, "--workers", 3) as cluster:
    cluster.put("account,value\n1,true\n", "flags")
    cluster.finish(0)
    if "--control" not in sys.argv:
        cluster.kill(2)
    cluster.put(f"from,to,until\n1,2,{datetime.fromtimestamp(time.time() + 3, UTC).isoformat()}\n", "sightings")
    time.sleep(8)
    asked_at = time.time()
    announcement = cluster.finish(1, 30)[0] or cannot_tell("the epoch was not announced")
    early = asked_at - datetime.fromisoformat(announcement["closed_at"]).timestamp()
    joined = [it for alert in cluster.insist("GET", "/v1/alerts/1")["rings"] for it in alert["joined"]]

verdict(early < 3 and not joined, f"closed_at is {early:.1f} s before the request; the alert names {joined}")
