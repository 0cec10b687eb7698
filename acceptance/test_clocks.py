"""Links lapse by the clocks of a majority, on real nodes whose clocks are wrong."""

import subprocess
from datetime import datetime, timedelta, timezone

from cluster import eventually

# Puts a process's clock a year ahead while the file $AHEAD exists.
SHIFT = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME && access(getenv("AHEAD"), F_OK) == 0) time->tv_sec += 365 * 86400;
    return result;
}
"""


def test_a_minority_whose_clocks_are_a_year_ahead_makes_no_link_lapse_though_it_leads(
    start_cluster, tmp_path, monkeypatch
):
    library = tmp_path / "shift.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=SHIFT, text=True, check=True)
    cluster = start_cluster(epoch_every="200ms", nodes=5)
    client = cluster.client()

    def start_all():
        for node in set(range(5)) - set(cluster.processes):
            with monkeypatch.context() as patch:
                patch.setenv("LD_PRELOAD", str(library))
                patch.setenv("AHEAD", str(tmp_path / f"ahead-{node}"))
                cluster.start(node)

    def sizes_in_the_next_epochs():
        first = client.status()["open_epoch"]
        return [client.ring(1, client.wait_for(epoch).epoch).size for epoch in range(first, first + 15)]

    cluster.stop()
    start_all()
    client.send([(1, 2, datetime.now(timezone.utc) + timedelta(hours=1))], input="sightings")
    leader = client.status()["leader"]
    follower, *others = set(range(5)) - {leader}
    for node in (leader, follower):
        (tmp_path / f"ahead-{node}").touch()
    assert sizes_in_the_next_epochs() == [2] * 15

    # Those two are now most of the nodes that are up, and then they start with their clocks wrong.
    cluster.kill(others[0])
    cluster.kill(others[1])
    assert sizes_in_the_next_epochs() == [2] * 15
    cluster.stop()
    start_all()
    assert sizes_in_the_next_epochs() == [2] * 15

    (tmp_path / f"ahead-{others[0]}").touch()
    eventually(lambda: "leapt ahead" in (client.status()["warning"] or ""))
    assert sizes_in_the_next_epochs() == [2] * 15

    def confirm():
        client.close(client.status()["open_epoch"], at="now")
        return not client.status()["warning"]

    eventually(confirm)
    assert sizes_in_the_next_epochs()[-1] == 1
