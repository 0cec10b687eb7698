#!/usr/bin/env python3
"""Times a recovery from two faults at their worst moments, on seven nodes of this machine, and checks the answers.

    scripts/worst-recovery.py --scale 0.04 --during steady

`bench` feeds `payments`. Just before a checkpoint is sealed, three nodes are killed, the leader among them. They are
started again once the rest have begun a new generation. As soon as they serve, three others are killed for good, the
new leader among them. The figure is the time from that last fault until all epochs that had closed are announced.

Run it from the project's root. It exits with 1 if that takes over 30 s or an answer is wrong, and with 2 if a fault
missed its moment. TIDEWATER names a built program.
"""

import argparse
import json
import random
import re
import subprocess
import sys
import time
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "reproductions"))
from harness import Cluster, cannot_tell, json_lines, verdict

NODES, MINORITY, PROMISED_SECONDS, PATIENCE_SECONDS = 7, 3, 30, 200
# How much of the checkpoint has been sent at the first fault. A load's is urgent, so its last tenth takes a moment.
SHARE_SENT = {"steady": 0.95, "load": 0.9}
# A later checkpoint is about this much larger than the load's. If it proves smaller, the fault waits for the next.
GROWTH = 1.36


class Run:
    """A cluster that `bench` is feeding, and what its status has said."""

    def __init__(self, cluster):
        self.cluster, self.record = cluster, cluster.folder / "bench.jsonl"
        self.refused_seconds, self.polled = Counter(), time.time()

    def until(self, what, holds, node=None):
        """The first status for which `holds`."""
        deadline = time.time() + PATIENCE_SECONDS
        while time.time() < deadline:
            asked = random.choice(list(self.cluster.processes)) if node is None else node
            code, text = self.cluster.request(asked, "GET", "/v1/status", timeout=1)
            since, self.polled = self.polled, time.time()
            if code == 200:
                status = json.loads(text)
                if why := status["refusing_input"]:
                    self.refused_seconds[re.sub(r"[\d.]+", "N", why)[:60]] += self.polled - since
                if holds(status):
                    return status
            time.sleep(0.03)
        verdict(False, f"waited {PATIENCE_SECONDS} s in vain for {what}: {text[-900:]}")

    def bulk_bytes(self):
        metrics = "".join(self.cluster.request(node, "GET", "/metrics")[1] for node in self.cluster.processes)
        return sum(map(int, re.findall(r'^tidewater_peer_sent_bytes_total\{lane="bulk"\} (\d+)', metrics, re.M)))

    def follow_checkpoint(self, enough=float("inf")):
        """Until the next checkpoint is sealed or has sent `enough`: (its epoch, the bytes sent, the last status)."""
        cut = self.until("a checkpoint", lambda status: status["checkpointing"] is not None)["checkpointing"]
        before = self.bulk_bytes()
        status = self.until("its seal", lambda status: saved(status) >= cut or self.bulk_bytes() - before >= enough)
        return cut, self.bulk_bytes() - before, status

    def kill_minority(self, among, leader):
        victims = sorted(among, key=lambda node: node != leader)[:MINORITY]
        for node in victims:
            self.cluster.processes[node].kill()
        killed = time.time()
        for node in victims:
            self.cluster.kill(node)
        return victims, killed

    def report_refusals(self):
        print("seconds of refusing input:", {why: round(seconds, 1) for why, seconds in self.refused_seconds.items()})
        self.refused_seconds.clear()

    def lines(self):
        return json_lines(self.record.read_text().rpartition("\n")[0])


def saved(status):
    return status["checkpoint"]["epoch"] if status["checkpoint"] else -1


def announced(status):
    return -1 if status["announced_epoch"] is None else status["announced_epoch"]


@contextmanager
def fed_cluster(scale, nodes=NODES):
    with Cluster(nodes) as cluster:
        run, recipe = Run(cluster), ["--scale", scale, "--epochs", "1000"]
        command = [cluster.binary, "bench", "--to", cluster.addresses, "--json", "--no-check", *recipe]
        with open(run.record, "w") as record:
            run.bench = subprocess.Popen(command, stdout=record)
        try:
            yield run
        finally:
            run.bench.kill()


def load(run):
    """Loads without a fault, and returns the bytes that a whole checkpoint sends."""
    _, sent, status = run.follow_checkpoint()
    run.until("the load", lambda _: len(run.lines()) > 1)
    seconds, megabytes = run.lines()[1]["latency_ms"] / 1e3, status["checkpoint"]["bytes"] / 1e6
    print(f"load: {seconds:.1f} s, with a checkpoint of {megabytes:.0f} MB, which sent {sent / 1e6:.0f} MB")
    run.report_refusals()
    return sent


def fail_twice(run, whole, share):
    """(The seconds from the last fault until the closed epochs were announced, whether both faults hit their moments)."""
    cut, sent, status = run.follow_checkpoint(whole * share)
    while saved(status) >= cut:
        whole = sent
        cut, sent, status = run.follow_checkpoint(whole * share)
    first, first_fault = run.kill_minority(range(NODES), status["leader"])
    print(f"first fault: checkpoint {cut} had sent {sent / 1e6:.0f} MB; {describe(status)}")

    generation = status["generation"]
    run.until("a new generation", lambda status: status["generation"] > generation)
    for node in first:
        run.cluster.start(node)
    for node in first:
        status = run.until(f"node {node} to return", lambda _: True, node)
    second, last_fault = run.kill_minority(set(range(NODES)) - set(first), status["leader"])
    print(f"last fault, {last_fault - first_fault:.1f} s later: {describe(status)}")
    closed = status["open_epoch"] - 1
    has_hit = saved(status) < cut and announced(status) < closed and status["leader"] in second

    status = run.until("the closed epochs", lambda status: announced(status) >= closed)
    seconds = time.time() - last_fault
    print(f"recovered after {seconds:.1f} s: {describe(status)}")
    on_time = lambda lines: len(lines) > closed + 2 and lines[-1].get("latency_ms", 1e3) < 1e3
    run.until("an epoch to take under a second", lambda _: on_time(run.lines()))
    print(f"the producer had caught up after {time.time() - last_fault:.1f} s")
    status = run.until("another checkpoint", lambda status: saved(status) >= cut)
    print(f"the next checkpoint: {status['checkpoint']['bytes'] / 1e6:.0f} MB, by {time.time() - last_fault:.1f} s")
    run.report_refusals()
    return seconds, has_hit


def describe(status):
    epochs = f"saved {saved(status)}, announced {announced(status)}, closed {status['open_epoch'] - 1}"
    return f"{epochs}, generation {status['generation']}"


def check(run):
    """Stops the run, and checks every digest that it got: `tidewater check`'s summary."""
    run.bench.kill()
    run.bench.wait()
    for node in list(run.cluster.processes):
        run.cluster.kill(node)
    heading, *epochs = run.lines()
    lines = [heading | {"last_epoch": epochs[-1]["epoch"]}, *epochs]
    run.record.write_text("".join(json.dumps(line) + "\n" for line in lines))
    done = subprocess.run([run.cluster.binary, "check", "--json", run.record], capture_output=True, text=True)
    summary = (json_lines(done.stdout) or [{}])[-1]
    return summary if "wrong" in summary else verdict(False, f"the check failed: {done.stderr[-300:]}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scale", default="0.04")
    parser.add_argument("--during", choices=SHARE_SENT, default="steady", help="whose checkpoint the first fault hits")
    flags = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)
    if flags.during == "load":
        with fed_cluster(flags.scale) as rehearsal:
            whole = load(rehearsal)
    with fed_cluster(flags.scale) as run:
        if flags.during == "steady":
            whole = load(run) * GROWTH
        seconds, has_hit = fail_twice(run, whole, SHARE_SENT[flags.during])
        summary = check(run)
    holds = seconds <= PROMISED_SECONDS and summary["wrong"] == 0
    figure = f"announced {seconds:.1f} s after the last fault; {summary['checked']} checked, {summary['wrong']} wrong"
    if holds and not has_hit:
        cannot_tell(f"a fault missed its moment; {figure}")
    verdict(holds, figure)


if __name__ == "__main__":
    main()
