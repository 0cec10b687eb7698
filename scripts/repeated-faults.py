#!/usr/bin/env python3
"""Times recoveries from repeated faults under a backlog, on nodes of this machine, and checks the answers.

    scripts/repeated-faults.py 7:0.04 16:0.02 64:0.004

Each argument is a number of nodes and a scale. `bench` feeds that cluster without a pause. The largest minority, with
the leader, is killed or frozen in turn, and comes back once the epochs that had closed are announced. The next fault
follows as soon as it serves, while the producer is still behind. Every other fault waits for a save to begin. A
recovery is timed from its fault until those epochs are announced.

Run it from the project's root. It exits with 1 if any takes over 30 s or an answer is wrong, and with 2 if no fault
found a backlog, or a cluster is not done in 780 s. The last line is the verdict. TIDEWATER names a built program.
"""

import argparse
import signal
import time
from importlib import import_module
from typing import Any, NamedTuple

worst = import_module("worst-recovery")

# The producer is behind if so many more epochs are due than have been announced.
BACKLOG_EPOCHS = 3
SECONDS_FOR_A_CLUSTER = 780


class Recovery(NamedTuple):
    seconds: float
    epochs_behind: int


def fail_once(run: Any, number: int, steady_since: float) -> Recovery:
    cluster, freezes = run.cluster, number % 4 in (1, 2)
    if number % 2 == 0:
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
    behind = round(failed - steady_since) - worst.announced(before)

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
        recoveries = [fail_once(run, number, steady_since) for number in range(faults)]
        epoch = run.until("a status", lambda _: True)["open_epoch"]
        run.until("new input to be announced", lambda _: len(run.lines()) > epoch + 2)
        run.report_refusals()
        return recoveries, worst.check(run)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("clusters", nargs="+", metavar="NODES:SCALE")
    parser.add_argument("--faults", type=int, default=6, help="for each cluster")
    flags = parser.parse_args()
    signal.signal(signal.SIGALRM, lambda *_: worst.cannot_tell(f"a cluster was not done in {SECONDS_FOR_A_CLUSTER} s"))
    figures, holds, has_backlog = [], True, True
    for nodes, scale in (cluster.split(":") for cluster in flags.clusters):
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
