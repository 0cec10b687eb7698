#!/usr/bin/env python3
"""Times recoveries from repeated faults under a backlog, on nodes of this machine, and checks the answers.

    scripts/repeated-faults.py 7:0.04 16:0.02 64:0.004
    scripts/repeated-faults.py 7:hub=300000 16:hub=300000 64:hub=100000

Each argument is a number of nodes and a scale. `bench` feeds that cluster without a pause. The largest minority, with
the leader, is killed or frozen in turn, and comes back once the epochs that had closed are announced. The next fault
follows as soon as it serves, while the producer is still behind. Every other fault waits for a save to begin. A
recovery is timed from its fault until those epochs are announced.

A cluster that keeps up with `bench` has no backlog. With `hub=LINKS` one is built on purpose: an account has that many
links, and each epoch cuts it or brings it back with one row, as fast as the cluster takes those. Choose a size at which
such an epoch takes 1 to 2 s.

Run it from the project's root. It exits with 1 if any takes over 30 s or an answer is wrong, and with 2 if no fault
found a backlog, or a cluster is not done in 780 s. The last line is the verdict. TIDEWATER names a built program.
"""

import argparse
import itertools
import json
import random
import signal
import threading
import time
from collections.abc import Callable
from importlib import import_module
from typing import Any, NamedTuple

worst = import_module("worst-recovery")
harness = import_module("harness")

# The producer is behind if so many more epochs are due than have been announced.
BACKLOG_EPOCHS = 3
SECONDS_FOR_A_CLUSTER = 780
HUB, LINKS_PER_BATCH = 10**9, 50_000


class Recovery(NamedTuple):
    seconds: float
    epochs_behind: int


def fail_once(run: Any, number: int, last_due: Callable[[], int], awaits_save: bool = True) -> Recovery:
    """`last_due` gives the last epoch that the producer wants announced by now."""
    cluster, freezes = run.cluster, number % 4 in (1, 2)
    if awaits_save and number % 2 == 0:
        run.until("a save", lambda it: it["checkpointing"] is not None and it["checkpointing"] < it["open_epoch"])
    before = run.until(
        "a closed epoch", lambda it: it["leader"] is not None and worst.announced(it) + 1 < it["open_epoch"]
    )
    nodes = [(before["leader"] + step) % cluster.size for step in range(cluster.size)]
    # Taking every other node breaks every replica.
    victims, witness = nodes[::2][: (cluster.size - 1) // 2], nodes[1]
    for node in victims:
        cluster.processes[node].send_signal(signal.SIGSTOP if freezes else signal.SIGKILL)
    failed = time.time()
    behind = last_due() - worst.announced(before)

    # An epoch that was complete before the fault says nothing of the recovery, so take those closed by now.
    status = run.until("a new generation", lambda it: it["generation"] > before["generation"], witness)
    closed = status["open_epoch"] - 1
    run.until("the closed epochs", lambda it: worst.announced(it) >= closed, witness)
    seconds = time.time() - failed
    fault = f"{len(victims)} of {cluster.size} {'frozen' if freezes else 'killed'}"
    print(f"{fault}, {behind} epochs behind, {worst.describe(before)}: recovered after {seconds:.1f} s", flush=True)

    for node in victims:
        if freezes:
            cluster.processes[node].send_signal(signal.SIGCONT)
        else:
            cluster.kill(node)
            cluster.start(node)
    for node in victims:
        run.until(f"node {node} to return", lambda it: worst.announced(it) >= closed, node)
    return Recovery(seconds, behind)


def fail_repeatedly(nodes: int, scale: str, faults: int) -> tuple[list[Recovery], dict[str, int]]:
    """The recoveries, and the summary of `tidewater check`."""
    with worst.fed_cluster(scale, nodes) as run:
        signal.alarm(SECONDS_FOR_A_CLUSTER)
        run.until("the load", lambda it: worst.announced(it) >= 0)
        steady_since = time.time()
        run.until("steady input", lambda it: worst.announced(it) >= 10)
        recoveries = [fail_once(run, number, lambda: round(time.time() - steady_since)) for number in range(faults)]
        epoch = run.until("a status", lambda _: True)["open_epoch"]
        run.until("new input to be announced", lambda _: len(run.lines()) > epoch + 2)
        run.report_refusals()
        return recoveries, worst.check(run)


class HubCutter(threading.Thread):
    """Cuts the hub in each odd epoch, and brings it back in each even one. It waits for no announcement."""

    def __init__(self, cluster: Any) -> None:
        super().__init__(daemon=True)
        self.cluster, self.closed, self.stopping = cluster, 0, threading.Event()

    def insist(self, method: str, path: str, body: str | None = None) -> bool:
        while not self.stopping.wait(0.02):
            if self.cluster.request(random.randrange(self.cluster.size), method, path, body, timeout=1)[0] == 200:
                return True
        return False

    def run(self) -> None:
        for epoch in itertools.count(1):
            row = f"account,value\n{HUB},{json.dumps(epoch % 2 == 1)}\n"
            path = f"/v1/inputs/ignored/batches/cutter/{epoch}?epoch={epoch}"
            if not (self.insist("PUT", path, row) and self.insist("POST", f"/v1/epochs/{epoch}/close")):
                return
            self.closed = epoch


def fail_behind_a_hub(nodes: int, links: int, faults: int) -> tuple[list[Recovery], dict[str, int]]:
    """The recoveries, and how many digests were checked and wrong."""
    digests = [harness.digest(dict.fromkeys([*range(links), HUB], 0)), harness.digest({})]
    with harness.Cluster(nodes, "--workers", nodes, "--replicas", 1) as cluster:
        signal.alarm(SECONDS_FOR_A_CLUSTER)
        for first in range(0, links, LINKS_PER_BATCH):
            cluster.put(harness.csv((it, HUB, 1) for it in range(first, min(links, first + LINKS_PER_BATCH))))
        cluster.finish(0)
        run, cutter = worst.Run(cluster), HubCutter(cluster)
        heard: list[tuple[int, str, float]] = []
        cluster.subscribe(0, 0, heard)
        cutter.start()
        recoveries = []
        for number in range(faults):
            run.until("a backlog", lambda it: cutter.closed - worst.announced(it) >= BACKLOG_EPOCHS)
            # The backlog grows for as long as the cluster lets it.
            time.sleep(1)
            recoveries.append(fail_once(run, number, lambda: cutter.closed, awaits_save=False))
        goal = cutter.closed + 2
        run.until("new input to be announced", lambda _: len(heard) > goal)
        cutter.stopping.set()
        return recoveries, {"checked": len(heard), "wrong": sum(it[1] != digests[it[0] % 2] for it in heard)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("clusters", nargs="+", metavar="NODES:SCALE")
    parser.add_argument("--faults", type=int, default=6, help="for each cluster")
    flags = parser.parse_args()
    signal.signal(signal.SIGALRM, lambda *_: worst.cannot_tell(f"a cluster was not done in {SECONDS_FOR_A_CLUSTER} s"))
    figures, holds, has_backlog = [], True, True
    for nodes, scale in (cluster.split(":") for cluster in flags.clusters):
        if scale.startswith("hub="):
            recoveries, summary = fail_behind_a_hub(int(nodes), int(scale.removeprefix("hub=")), flags.faults)
        else:
            recoveries, summary = fail_repeatedly(int(nodes), scale, flags.faults)
        signal.alarm(0)
        longest = max(it.seconds for it in recoveries)
        behind = sum(it.epochs_behind >= BACKLOG_EPOCHS for it in recoveries)
        figures.append(
            f"{nodes} nodes: the worst recovery took {longest:.1f} s; "
            f"{behind} of {flags.faults} faults found a backlog; "
            f"{summary['checked']} epochs checked, {summary['wrong']} wrong"
        )
        holds &= longest <= worst.PROMISED_SECONDS and summary["wrong"] == 0
        has_backlog &= behind > 0
    print("\n".join(figures))
    if holds and not has_backlog:
        worst.cannot_tell("every recovery was in time, but no fault found a backlog, so raise the scale")
    worst.verdict(holds, "the promise holds" if holds else "the promise is broken")


if __name__ == "__main__":
    main()
