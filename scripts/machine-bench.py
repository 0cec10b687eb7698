#!/usr/bin/env python3
"""Plays one machine's part in a benchmark on many machines. Each run takes a new cluster, and four steps:

    tidewater init cluster --hosts "$HOSTS" --workers 512 --epoch-every manual   # then copy `cluster` to every machine
    scripts/machine-bench.py cluster --hosts "$HOSTS" --index 0 --data DIR --out DIR --prepare  # machine 0: prints ID
    tidewater ticket cluster ID                                                  # where `init` ran: prints TICKET
    scripts/machine-bench.py cluster --hosts "$HOSTS" --index I --data DIR --out DIR --ticket TICKET \\
        --feeders 2 -- --shape twins --scale 1                                   # on every machine at once

The first machines are the nodes, in the order of `--hosts`. The next `--feeders` generate the load, in `--parts`
producers each. A node leaves its log, its timings and its use of memory and CPU in `--out`, and a producer its record.
Gather those in one folder on any machine, and give it to `where-the-time-goes.py`. The traces are
large, so they cover few epochs. With `--explain-at`, the feeders also leave reports on many. That slows the next 20
epochs or so, which the run must have, and which should not be counted.

With `--freeze-at` and `--thaw-after`, the largest minority is frozen under load, and then comes back. Each feeder says
how long latency took to be usual again, and fails if that was longer than the fault. Raise `--patience` above it.
`--frozen` freezes only so many, and not the leader.

If the cluster does not form, every machine stops with an error. Linux only.
"""

import argparse
import contextlib
import functools
import itertools
import json
import math
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machine_returns import judge
from machine_samples import sampling

PORT = 7400
# How many slow epochs each feeder explains.
EXPLAINED = 7
# For about how many epochs a node keeps its traces.
TRACED_EPOCHS = 300


@functools.cache
def trusting(authority: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=authority)


def get(options, path, parse=json.load, index=None):
    """A reply from this machine's node or the one at `index`, or None while it has none to give."""
    address = f"{options.hosts[options.index if index is None else index]}:{PORT}{path}"
    request, context = urllib.request.Request(f"http://{address}"), None
    if (options.cluster / "ca.pem").exists():
        token = (options.cluster / "read.token").read_text().strip()
        request = urllib.request.Request(f"https://{address}", headers={"Authorization": f"Bearer {token}"})
        context = trusting(options.cluster / "ca.pem")
    try:
        with urllib.request.urlopen(request, context=context, timeout=5) as reply:
            return parse(reply)
    except OSError:
        return None


def metrics(options: argparse.Namespace) -> str:
    return get(options, "/metrics", lambda reply: reply.read().decode()) or ""


def counters(options):
    """What the node has sent and written so far, and what has gone wrong."""
    page = metrics(options)
    names = "peer_sent|peer_disconnections|connected_peers|progress_packets|record_packets"
    names += "|ledger_term|generations|repaired_fragments|acknowledged_rows"
    return {name: float(value) for name, value in re.findall(rf"^tidewater_((?:{names})\S*) (\S+)$", page, re.M)}


def usage(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    ticks = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
    now, peak = (int(re.search(rf"{name}:\s*(\d+)", status)[1]) / 2**20 for name in ("VmRSS", "VmHWM"))
    written = int(re.search(r"^write_bytes: (\d+)", Path(f"/proc/{process.pid}/io").read_text(), re.M)[1]) / 2**30
    cpu = sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")
    return {"gib": now, "peak_gib": peak, "cpu_s": cpu, "written_gib": written}


@contextlib.contextmanager
def running_node(options: argparse.Namespace) -> Iterator[subprocess.Popen[bytes]]:
    words = [options.program, "node", "--config", options.cluster / "cluster.toml", "--id", str(options.index)]
    with open(options.out / f"node-{options.index}.log", "w") as log:
        node = subprocess.Popen([*words, "--data", options.data], stderr=log)
    try:
        yield node
    finally:
        node.kill()
        node.wait()


def await_formation(options: argparse.Namespace, node: subprocess.Popen[bytes], field: str) -> str:
    """That field of the node's `/v1/formation`, once it has a value. Exits if it gets none."""
    deadline = time.monotonic() + options.forming_timeout
    while node.poll() is None and time.monotonic() < deadline:
        if value := (get(options, "/v1/formation") or {}).get(field):
            return str(value)
        time.sleep(0.2)
    last_words = (options.out / f"node-{options.index}.log").read_text().splitlines()[-1:]
    sys.exit(f"error: node {options.index} has no {field.replace('_', ' ')}; its log ends with {last_words}")


def prepare(options: argparse.Namespace) -> None:
    """Makes node 0's empty folder, and prints its id. The ticket is good for that folder alone."""
    shutil.rmtree(options.data, ignore_errors=True)
    with running_node(options) as node:
        print(await_formation(options, node, "empty_folder"))


def save_traces(options: argparse.Namespace, last: int) -> None:
    """Saves this node's traces of some epochs up to `last`. Every node chooses the same ones, by node 0's timings."""
    timings = get(options, "/v1/timings", index=0) or []
    # Rounding lets nodes agree that ask at different moments, in a run that is still far behind.
    newest = max((it["epoch"] for it in timings), default=0)
    last = last if newest >= last else newest // 5 * 5
    recent = [it for it in timings if max(last - TRACED_EPOCHS, 2) < it["epoch"] <= last]
    # The trace of a very late epoch would take the room of all the others.
    recent = [it for it in recent if it["latency_ms"] < 1000] or recent
    slowest = sorted(recent, key=lambda it: -it["latency_ms"])
    others = random.Random(0).sample(recent, len(recent))
    epochs = list(dict.fromkeys(it["epoch"] for pair in zip(others, slowest, strict=True) for it in pair))
    room = options.trace_bytes
    for epoch in epochs[: options.traces]:
        trace = get(options, f"/v1/epochs/{epoch}/trace", lambda reply: reply.read()) or b""
        room -= len(trace)
        folder, lot = (options.out, 0) if room >= 0 else (options.more_traces, 1)
        if folder is None:
            return
        folder.mkdir(parents=True, exist_ok=True)
        with open(folder / f"node-{options.index}-{lot}.trace", "ab") as file:
            file.write(trace)


def is_announced(options: argparse.Namespace, epoch: int) -> bool:
    """Waits a few seconds for that. Polling `/v1/status` would slow the cluster, since each reply asks every node."""
    path = f"/v1/announcements?from={epoch}"
    return bool(get(options, path, lambda lines: any(it.startswith(b"data:") for it in itertools.islice(lines, 10))))


def to_freeze(options: argparse.Namespace, leader: int | None) -> list[int | None]:
    """Nodes drawn at random. Every node draws the same."""
    # A node that was not told who leads must not make them one too many.
    *drawn, last = random.Random(0).sample(range(len(options.hosts)), (len(options.hosts) - 1) // 2)
    if options.frozen is None:
        return [*drawn, last if leader in drawn else leader]
    return [last if it == leader else it for it in drawn[: options.frozen]]


def freeze(options: argparse.Namespace, node: subprocess.Popen[bytes], leader: int | None) -> bool:
    """Freezes this node if it is drawn, when `--freeze-at` is announced. Is it gone for good?"""
    figures = {"end": usage(node) | counters(options), "timings": get(options, "/v1/timings")}
    figures["status"] = get(options, "/v1/status")
    (options.out / f"before-freeze-{options.index}.json").write_text(json.dumps(figures))
    save_traces(options, options.freeze_at - 5)
    if options.index not in to_freeze(options, leader):
        return False
    path = f"/v1/announcements?from={options.freeze_at}"
    get(options, path, lambda events: any(line.startswith(b"data:") for line in events))
    node.send_signal(signal.SIGSTOP)
    (options.out / f"frozen-{options.index}.json").write_text(json.dumps({"at": time.time()}))
    if options.thaw_after is None:
        time.sleep(options.epochs - options.freeze_at)
        return True
    time.sleep(options.thaw_after)
    node.send_signal(signal.SIGCONT)
    return False


def serve(options, deadline):
    """Runs the node until it has announced the last epoch."""
    if options.index != 0:
        shutil.rmtree(options.data, ignore_errors=True)
    figures, loaded_at = {}, math.inf
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, options.data, ignore_errors=True)
        node = stack.enter_context(running_node(options))
        await_formation(options, node, "cluster")
        samples = options.out / f"node-{options.index}.samples.gz"
        stack.enter_context(sampling(samples, node.pid, lambda: metrics(options)))

        def reaches(epoch: int) -> bool:
            while node.poll() is None and time.monotonic() < deadline:
                if is_announced(options, epoch):
                    return True
                announced = re.search(r"^tidewater_announced_epochs (\d+)", metrics(options), re.M)
                if announced and time.monotonic() > loaded_at + int(announced[1]) + options.patience:
                    break
                time.sleep(0.2)
            return False

        if reaches(0):
            figures["loaded"] = usage(node) | counters(options)
            loaded_at = time.monotonic()
        is_freezing = options.freeze_at is not None and reaches(options.freeze_at - 3)
        if is_freezing:
            leader = (get(options, "/v1/status") or {}).get("leader")
            if freeze(options, node, leader):
                return
        reaches(options.epochs)
        status = get(options, "/v1/status") or {}
        figures |= {"end": usage(node) | counters(options), "status": status}
        figures["timings"] = get(options, "/v1/timings")
        (options.out / f"node-{options.index}.json").write_text(json.dumps(figures))
        if not is_freezing:
            # By then every node has the last epoch, so packing traces delays none.
            time.sleep(1)
            save_traces(options, options.epochs)
        # The others need a majority until they have heard of the last epoch too.
        time.sleep(3)


def explain(options: argparse.Namespace, record: Path) -> bool:
    """Runs `tidewater trace` on this feeder's share of the epochs: the slowest, and one of middling latency.

    Returns False if the producer's `record` has yet to reach `--explain-at`."""
    lines = record.read_text().split("\n")[2:-1][: options.explain_at]
    if len(lines) < options.explain_at:
        return False
    share = map(json.loads, lines[options.index - len(options.hosts) :: options.feeders])
    epochs = [it["epoch"] for it in sorted(share, key=lambda it: -it["latency_ms"])]
    words = [options.program, "trace", "--to", f"{options.hosts[0]}:{PORT}", "--ca", options.cluster / "ca.pem"]
    words += ["--token-file", options.cluster / "read.token"]

    def report(epoch: int) -> None:
        with open(options.out / f"epoch-{epoch}.txt", "w") as file:
            subprocess.run(["nice", *words, "--epoch", str(epoch)], stdout=file, stderr=file)

    # A node packs one trace at a time, so more requests would only time out.
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(report, sorted({*epochs[:EXPLAINED], *epochs[len(epochs) // 2 :][:1]})))
    return True


def feed(options, deadline):
    form = [options.program, "form", options.cluster, "--ticket", options.ticket]
    if subprocess.run(form, stdout=subprocess.DEVNULL).returncode:
        sys.exit("error: the cluster did not form")
    words = [options.driver or options.program, "bench", "--to", ",".join(f"{host}:{PORT}" for host in options.hosts)]
    words += ["--ca", options.cluster / "ca.pem", "--token-file", options.cluster / "write.token"]
    words += ["--epochs", str(options.epochs), "--no-check", "--json", *options.bench]
    first, producers = (options.index - len(options.hosts)) * options.parts, []
    for part in range(first, first + options.parts):
        with open(options.out / f"part-{part}.jsonl", "w") as record:
            share = f"{part}/{options.feeders * options.parts}"
            producers.append(subprocess.Popen([*words, "--part", share], stdout=record))
    has_explained, loaded_at = not options.explain_at, math.inf
    with sampling(options.out / f"feeder-{options.index}.samples.gz"):
        while time.monotonic() < deadline and any(producer.poll() is None for producer in producers):
            has_explained = has_explained or explain(options, options.out / f"part-{first}.jsonl")
            announced = (options.out / f"part-{first}.jsonl").read_text().count("\n") - 1
            loaded_at = min(loaded_at, time.monotonic()) if announced > 0 else math.inf
            if time.monotonic() > loaded_at + announced + options.patience:
                break
            time.sleep(0.2)
    for producer in producers:
        producer.kill()
    print((options.out / f"part-{first}.jsonl").read_text().splitlines()[-1:])
    if any(producer.wait() for producer in producers):
        sys.exit("error: a producer failed or ran out of time, so its record is incomplete")
    if options.thaw_after is not None:
        records = [options.out / f"part-{part}.jsonl" for part in range(first, first + options.parts)]
        print(outcome := judge(records, options.freeze_at, options.thaw_after))
        if not outcome.is_good():
            sys.exit("error: the return was too slow")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster", type=Path, help="the folder that `init` wrote, or a copy of it")
    parser.add_argument("bench", nargs="*", help="flags for `bench`, after `--`")
    parser.add_argument("--hosts", required=True, type=lambda text: text.split(","), help="as given to `init`")
    parser.add_argument("--index", required=True, type=int, help="this machine's number, from 0")
    step = parser.add_mutually_exclusive_group(required=True)
    step.add_argument("--prepare", action="store_true", help="only make node 0's empty folder, and print its id")
    step.add_argument("--ticket", help="what `tidewater ticket` printed for that id")
    parser.add_argument("--feeders", type=int, default=1)
    parser.add_argument("--parts", type=int, default=2)
    parser.add_argument("--epochs", type=int, default=30)
    parser.add_argument("--freeze-at", type=int, help="the epoch after which the largest minority is frozen")
    parser.add_argument("--frozen", type=int, help="how many are frozen, if not the largest minority with the leader")
    parser.add_argument("--thaw-after", type=float, help="seconds after which it is resumed [default: never]")
    parser.add_argument("--explain-at", type=int, help="the epoch after which feeders report on the slowest so far")
    parser.add_argument("--timeout", type=float, default=540, help="seconds")
    parser.add_argument("--patience", type=float, default=60, help="end a run that is so many seconds behind")
    parser.add_argument("--forming-timeout", type=float, default=60, help="seconds that a node waits for its cluster")
    parser.add_argument("--data", required=True, type=Path, help="the node's folder, which is deleted")
    parser.add_argument("--out", required=True, type=Path)
    parser.add_argument("--trace-bytes", type=int, default=450_000, help="for traces of slow and random epochs in turn")
    parser.add_argument("--more-traces", type=Path, help="a folder for the traces of further epochs")
    parser.add_argument("--traces", type=int, default=32, help="the most epochs to save traces of")
    parser.add_argument("--program", default="target/release/tidewater")
    parser.add_argument("--driver", help="another program to feed with")
    options = parser.parse_intermixed_args()
    if options.prepare and options.index != 0:
        parser.error("--prepare is for machine 0")
    if options.explain_at and options.explain_at >= options.epochs:
        parser.error("--explain-at must be less than --epochs, since the nodes stop after the last")
    if options.thaw_after is not None and (options.freeze_at or 0) < 10:
        parser.error("--thaw-after needs a --freeze-at of 10 or more, to know what latency is usual")
    options.out.mkdir(parents=True, exist_ok=True)
    if options.prepare:
        return prepare(options)
    role = serve if options.index < len(options.hosts) else feed
    role(options, time.monotonic() + options.timeout)


if __name__ == "__main__":
    main()
