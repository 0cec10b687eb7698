#!/usr/bin/env python3
# Needs 6 GiB.
# Runs only when named.
"""Upgrades a nearly full cluster of release 0.5, whose nodes each have over half of their memory free.

Three nodes hold the brief's graph, and take the plain `upgrade`. $TIDEWATER_LAST names the old program.
The script stands in for a cgroup and a supervisor: it kills a node that passes its budget, and starts it again. No node
may pass it, and the cluster must take input afterwards, on the old build if the upgrade is refused or undone for
memory. With `--roomy` the nodes have three quarters more, and it may be neither.

With `--control` the new build is a copy of release 0.5, so nothing is converted. With `--late` two nodes
convert what three had held, which must undo the upgrade, and kill no node.
`--rolling` takes `upgrade --rolling` on eight nodes with two replicas, with no fault.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from harness import cannot_tell, product, verdict, wrong_answer
from upgrades_harness import Site

parser = argparse.ArgumentParser()
parser.add_argument("--control", action="store_true")
parser.add_argument("--late", action="store_true")
parser.add_argument("--roomy", action="store_true")
parser.add_argument("--rolling", action="store_true")
parser.add_argument("--nodes", type=int)
parser.add_argument("--replicas", type=int)
parser.add_argument("--workers", type=int, default=12)
parser.add_argument("--shape", default="payments")
parser.add_argument("--scale", default="0.03")
parser.add_argument("--wait", type=int, default=20)
options = parser.parse_args()
IS_ROLLING, IS_LATE = options.rolling, options.late
NODES, REPLICAS = options.nodes or (8 if IS_ROLLING else 3), options.replicas or (2 if IS_ROLLING else 1)
OLD = os.environ.get("TIDEWATER_LAST") or cannot_tell("set TIDEWATER_LAST to the program of release 0.5")
os.environ["TIDEWATER_MEMORY"] = "8GiB"


def mib(process, field):
    try:
        return int(re.search(field + r":\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10
    except (OSError, TypeError):
        return 0


def memories(site):
    replies = [site.request(node, "GET", "/v1/status") for node in site.ids()]
    found = [json.loads(text)["memory"] for status, text in replies if status == 200]
    return [{name.removesuffix("_bytes"): size >> 20 for name, size in it.items()} for it in found]


def close(site, seconds=60):
    """The digest of one more epoch, if that is announced in time."""
    status, text = site.ask("GET", "/v1/status", seconds=seconds)
    if status != 200:
        return None
    epoch = json.loads(text)["open_epoch"]
    site.ask("POST", f"/v1/epochs/{epoch}/close", seconds=seconds)
    return next((it["digest"] for it in site.events(epoch, epoch, seconds=seconds)), None)


def restart_all(site):
    for node in site.ids():
        site.stop(node)
    for node in site.ids():
        site.start(node)
    if site.await_ready(90) is None:
        cannot_tell("release 0.5 did not start again")
    for _ in range(6):
        close(site)
        time.sleep(0.4)


flags = "--workers", options.workers, "--replicas", REPLICAS, "--epoch-every", "manual"
with Site(NODES, *flags, program=OLD) as site:
    new, to = str(product()), ",".join(site.addresses())
    if options.control:
        new = shutil.copy(OLD, site.folder / "copy")
        with open(new, "ab") as file:
            file.write(b"copy")
    rows = f"'{product()}' generate --shape {options.shape} --scale {options.scale} --epochs 0 --framed"
    if subprocess.run(f"{rows} | '{OLD}' replay - --to {to}", shell=True, capture_output=True, timeout=200).returncode:
        cannot_tell("the graph was not loaded")
    deadline = time.time() + 40
    while not site.status()["checkpoint"] and time.time() < deadline:
        close(site)
        time.sleep(0.3)

    # A node with a large budget keeps more free memory to itself, so the budget is found in steps.
    restart_all(site)
    for _ in range(3):
        budget = max(int(1.07 * max(2 * it["used"], it["needed"] / 0.75)) for it in memories(site))
        os.environ["TIDEWATER_MEMORY"] = f"{budget}MiB"
        restart_all(site)
    if options.roomy:
        os.environ["TIDEWATER_MEMORY"] = f"{(budget := budget * 7 // 4)}MiB"
        restart_all(site)
    site.put([(1, 2, 1)])
    digest, before = close(site), memories(site)
    used = [it["used"] for it in before]
    print(f"on 0.5 the nodes take {used} of {budget} MiB, and could need {[it['needed'] for it in before]}")
    if len(used) < NODES or 2 * max(used) > budget:
        cannot_tell("a node is over half full")

    how = ["--rolling", "--keep-open"] if IS_ROLLING else ["--close"]
    code, said = site.command("upgrade", *how, site.dir, program=new)
    print(said)
    if code:
        verdict("memory" in said, f"the upgrade was refused: {said[-200:]}")

    programs, kills, peaks, lock, is_over = {}, [], [0] * NODES, threading.Lock(), threading.Event()

    def supervise():
        while not is_over.wait(0.01):
            with lock:
                for node, process in list(site.processes.items()):
                    peaks[node] = max(peaks[node], mib(process, "VmHWM") if node in programs else 0)
                    if mib(process, "VmRSS") > budget:
                        kills.append(node)
                        site.restart(node, programs.get(node), how=signal.SIGKILL)

    def start_new(node):
        with lock:
            programs[node] = new
            site.stop(node) if node in site.processes else None
            site.start(node, new)

    def goes_on():
        """Closes epochs until every running node is ready."""
        deadline = time.time() + options.wait
        while time.time() < deadline:
            if (got := close(site, 5)) not in (None, digest):
                wrong_answer(f"the digest is {got}, and was {digest}")
            time.sleep(0.5)
            if got and all(map(site.is_ready, list(site.processes))):
                return True
        return False

    threading.Thread(target=supervise, daemon=True).start()
    if IS_ROLLING:
        listed = [int(it) for it in re.findall(r"\b\d{1,3}\b", said.splitlines()[-1])]
        order = listed[-NODES:] if sorted(listed[-NODES:]) == site.ids() else site.ids()
        for node in order:
            start_new(node)
            if not (has_ended := goes_on()):
                break
    else:
        with lock:
            for node in site.ids():
                site.stop(node)
        for node in site.ids()[: NODES - IS_LATE]:
            start_new(node)
        has_ended = goes_on()
        if IS_LATE:
            print(f"before the last node started, these were killed: {kills}")
            start_new(NODES - 1)
            has_ended = goes_on()
    if not has_ended and not options.roomy and any(re.search("was undone.*memory", site.log(it)) for it in site.ids()):
        print(next(line for it in site.ids() for line in site.log(it).splitlines() if "was undone" in line))
        with lock:
            for node in site.ids():
                site.restart(node, OLD)
                programs.pop(node, None)
        has_ended = goes_on()
    began, reply = time.time(), (None, "")
    while has_ended and reply[0] != 200 and time.time() - began < options.wait:
        reply = site.ask("PUT", "/v1/inputs/links/batches/last/0", "from,to,delta\n1,2,1\n", seconds=0)
        close(site, 5)
        time.sleep(0.5)
    print(site.command("status", "--to", to, program=new, timeout=20)[1])
    is_over.set()
    with lock:
        verdict(
            not kills and max(peaks) <= budget and reply[0] == 200,
            f"nodes that took {max(used)} of {budget} MiB peaked at {peaks}, and were killed {len(kills)} times; "
            + (f"the upgrade ended, and one more row got {reply[0]}" if has_ended else "the upgrade did not end"),
        )
