#!/usr/bin/env python3
"""Prints, as Markdown, where the time went in one run of `machine-bench.py`:

    scripts/where-the-time-goes.py FOLDER   # which has what every machine left in its `--out`

It checks every digest, and shows the time of an epoch, the load and a recovery beside the hardware's limit. For each
phase it says when half of the machines had finished, nine in ten, and all. It says what they did until nine in ten had,
and why the last was last. An epoch's phases come from `tidewater trace`. The others come from the machines' samples,
which are half a second apart, and need the machines' clocks to agree that well.
"""

import argparse
import bisect
import json
import math
import re
import statistics
import subprocess
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import machine_samples
from machine_samples import Sample

# The floors of journal/timing-0.6.md.
CHANGE_SECONDS, LOADED_ROW_SECONDS, ROW_BYTES = 0.9e-6, 0.4e-6, 17
# An entry of the log takes a request, a proposal, an append, its answer and a commit. The job takes 5 hops.
HOPS, SYNCS = 5 + 5 + 5, 2
# The share of an epoch's changes that comes with its close.
LAST_SHARE = 0.03
LANES = {"dataflow": "the job", "payload": "input", "bulk": "checkpoints", "control": "control"}
SENDING_THREADS = ("peers", "flush")
Record = dict[str, Any]


@dataclass
class Machine:
    samples: list[Sample]

    def value(self, name: str, at: float) -> float:
        """What the last sample that has it says, up to that time."""
        end = bisect.bisect_right(self.samples, at, key=lambda it: it["at"])
        return next((self.samples[place][name] for place in reversed(range(end)) if name in self.samples[place]), 0)

    def growth(self, prefix: str, start: float, end: float) -> float:
        """How much all counters with such a name grew."""
        names = {name for it in (self.samples[len(self.samples) // 2], self.samples[-1]) for name in it}
        start = max(start, self.samples[0]["at"])
        return sum(self.value(name, end) - self.value(name, start) for name in names if name.startswith(prefix))

    def when(self, name: str, least: float) -> float | None:
        return next((it["at"] for it in self.samples if it.get(name, -1) >= least), None)

    def when_done(self, name: str, start: float, end: float) -> float | None:
        """When a counter had done all but a twentieth of its growth between those times."""
        before, after = self.value(name, start), self.value(name, end)
        return self.when(name, before + 0.95 * (after - before)) if after > before else None

    def cpu(self, thread: str, start: float, end: float) -> float:
        return self.growth(f"user.{thread}", start, end) + self.growth(f"system.{thread}", start, end)

    def spent(self, start: float, end: float) -> dict[str, float]:
        """Seconds of its cores. What is not the node's counts as sending, since it is mostly the kernel's network."""
        idle, stolen, on_disk = (self.growth(f"machine.{it}", start, end) for it in ("idle", "steal", "iowait"))
        busy = self.growth("machine.", start, end) - idle - stolen - on_disk
        node, disk = self.cpu("", start, end), self.cpu("disk", start, end)
        sending = sum(self.cpu(it, start, end) for it in SENDING_THREADS)
        spent = {"computing": node - sending - disk, "sending": sending + max(busy - node, 0), "disk": disk + on_disk}
        return spent | {"stolen": stolen, "idle": idle}


Machines = dict[int, Machine]


def percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(len(ordered) * percent / 100) - 1]


def table(head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    rows = [[str(cell) for cell in row] for row in rows]
    is_figure = [all(re.fullmatch(r"[-–\d,. /%]*", row[it]) for row in rows) for it in range(len(head))]
    rule = "|" + "".join("--:|" if it else "---|" for it in is_figure)
    print("\n".join([f"| {' | '.join(head)} |", rule, *(f"| {' | '.join(row)} |" for row in rows)]), end="\n\n")


def why_last(machines: Machines, last: int, start: float, end: float) -> str:
    spent = {index: it.spent(start, end) for index, it in machines.items()}
    own, usual = spent[last], statistics.median(it["computing"] for it in spent.values())
    stolen = own["stolen"] / max(sum(own.values()) - own["idle"], 1e-9)
    if stolen > 1 / 3:
        return f"Node {last}: its host took {stolen:.0%} of the time that it asked for"
    if own["computing"] > 1.5 * usual > 0:
        return f"Node {last}: more work, {own['computing'] / usual:.1f} times the median's CPU"
    return f"Node {last}: waiting for others"


Phase = tuple[str, Callable[[Machine], float | None]]


def phase_rows(machines: Machines, start: float, phases: Sequence[Phase]) -> Iterable[list[object]]:
    """A phase's function says when a machine finished it, or None if the machine had no part in it."""
    began = start
    for name, finish in phases:
        times = {index: at for index, it in machines.items() if (at := finish(it)) is not None}
        if not times:
            continue
        half, most, last = (percentile(times.values(), it) for it in (50, 90, 100))
        sums = [machines[index].spent(began, max(most, began)) for index in times]
        total = sum(sum(it.values()) for it in sums)
        shares = [f"{sum(it[way] for it in sums) / total:.0%}" if total else "–" for way in sums[0]]
        why = why_last({it: machines[it] for it in times}, max(times, key=lambda it: times[it]), min(began, half), last)
        yield [name, len(times), *(f"{it - start:.1f}" for it in (half, most, last)), *shares, why]
        began = max(began, most)


def worker_of(start: float, end: float) -> Callable[[Machine], float | None]:
    return lambda it: it.when_done("user.pool", start, end) if it.cpu("pool", start, end) > 0.1 else None


def received(lane: str) -> str:
    return f'peer_received_bytes_total{{lane="{lane}"}}'


def announcement(machines: Machines, epoch: int) -> float:
    """When the median machine had it."""
    return statistics.median(it.when("announced_epochs", epoch + 1) or math.inf for it in machines.values())


def load_phases(start: float, end: float) -> list[Phase]:
    return [
        ("Load: stored and closed", lambda it: it.when("closed_epochs", 1)),
        ("Load: computed", worker_of(start, end)),
        ("Load: saved and announced", lambda it: it.when("announced_epochs", 1)),
    ]


def recovery_phases(survivors: Machines, fault: float) -> tuple[list[Phase], float]:
    """Also returns when announcements resumed. One that was on its way at the fault does not count."""
    next_epoch = int(max(it.value("announced_epochs", fault + 1) for it in survivors.values()))
    end = announcement(survivors, next_epoch)

    def joined(machine: Machine) -> float | None:
        at = machine.when("generations_total", machine.value("generations_total", fault) + 1)
        return at if at is not None and at <= end else None

    phases: list[Phase] = [
        ("Recovery: in a new generation", joined),
        ("Recovery: state fetched", lambda it: joined(it) and it.when_done(received("payload"), fault, end)),
        ("Recovery: announced", lambda it: it.when("announced_epochs", next_epoch + 1)),
    ]
    return phases, end


def fastest_link(machines: Machines) -> float:
    """The most bytes a second that any machine has been seen to send, over two seconds."""
    pairs = (zip(it.samples, it.samples[4:], strict=False) for it in machines.values())
    return max((b["sent"] - a["sent"]) / (b["at"] - a["at"]) for it in pairs for a, b in it)


def print_costs(machines: Machines, start: float, end: float, changes: float) -> None:
    def total(of: Callable[[Machine], float]) -> float:
        return sum(map(of, machines.values()))

    threads = {name[5:] for it in machines.values() for name in it.samples[-1] if name.startswith("user.")}
    threads = {it.partition("-")[0] for it in threads}
    cpu = {f"`{name}`": sum(it.cpu(name, start, end) for it in machines.values()) for name in threads}
    spent = [it.spent(start, end) for it in machines.values()]
    busy = total(lambda it: sum(it.growth(f"machine.{kind}", start, end) for kind in machine_samples.BUSY))
    cpu["not the node's"] = busy - sum(cpu.values())
    large = sorted((it for it in cpu if cpu[it] > busy / 100), key=lambda it: -cpu[it])
    cells = [f"{it / changes * 1e6:.1f}" for it in (busy, *(cpu[it] for it in large))]
    table(["µs of CPU a change", "In all", *large], [["By thread", *cells]])

    def by_lane(counter: str, per: float) -> list[str]:
        names = (f'peer_sent_{counter}_total{{lane="{lane}"}}' for lane in LANES)
        return [f"{sum(it.growth(name, start, end) for it in machines.values()) / per:,.0f}" for name in names]

    rows = [["Bytes a change", *by_lane("bytes", changes)]]
    rows += [["Messages a machine a second", *by_lane("messages", len(machines) * (end - start))]]
    table(["Sent for", *LANES.values()], rows)
    shares = {way: [it[way] / sum(it.values()) for it in spent] for way in spent[0]}
    rows = [[f"{it}%", *(f"{percentile(values, it):.0%}" for values in shares.values())] for it in (10, 50, 90, 100)]
    table(["Machines, ranked in each column", *shares], rows)


def print_traces(options: argparse.Namespace) -> None:
    words = [options.program, "trace", *sorted(options.folder.glob("*.trace"))]
    parts = subprocess.run(words, capture_output=True, text=True, check=False).stdout.split("\n\n")
    for part in parts:
        lines = [re.split(r"\s{2,}", it.strip()) for it in part.strip().splitlines()]
        if lines[:1] and lines[0][:2] == ["epoch", "ms"]:
            print("The traced epochs, with their ms:", ", ".join(f"{it[0]} ({it[1]})" for it in lines[1:]), end=".\n\n")
        elif part.startswith(("phase, median ms", "mean ms")):
            table([lines[0][0].replace("mean ms", "critical path, mean ms").capitalize(), *lines[0][1:]], lines[1:])
        elif part.startswith("messages on the path"):
            print(part.replace("\n", "; ").capitalize(), end=".\n\n")


def checked_epochs(options: argparse.Namespace) -> list[Record]:
    """Each epoch as its slowest producer saw it, as far as every producer got."""
    parts = sorted(options.folder.glob("part-*.jsonl"))
    records = [[json.loads(line) for line in it.read_text().splitlines()] for it in parts]
    epochs = zip(*([it for it in record if "epoch" in it] for record in records), strict=False)
    slowest = [max(it, key=lambda it: it["latency_ms"]) for it in epochs]
    verdict = "The digests were not checked."
    if not options.no_check:
        check = subprocess.run(
            [options.program, "check", "--json", *parts], capture_output=True, text=True, check=False
        )
        last = json.loads((check.stdout.splitlines() or ["{}"])[-1])
        verdict = f"Of {last.get('checked', 0)} digests checked, {last.get('wrong', 0)} were wrong."
        verdict += f" {check.stderr.strip()}" if check.returncode else ""
    recipe = records[0][0]["recipe"]
    print("`{shape}` at scale {scale:g} and rate {rate:g}, seed {seed}.".format_map(recipe), verdict)
    return [it | {"is_burst": records[0][0]["burst"]} for it in slowest]


def report(options: argparse.Namespace) -> None:
    files = options.folder.glob("node-*.samples.gz")
    machines = {int(re.findall(r"\d+", it.name)[0]): Machine(machine_samples.read(it)) for it in files}
    frozen = {int(it.stem[7:]): json.loads(it.read_text())["at"] for it in options.folder.glob("frozen-*.json")}
    saved = (it for name in ("before-freeze-*.json", "node-*.json") for it in sorted(options.folder.glob(name)))
    status = next(status for it in saved if (status := json.loads(it.read_text()).get("status")))
    (load, *epochs), fault = checked_epochs(options), min(frozen.values(), default=math.inf)
    sizes = [len(it["nodes"]) for it in status["generations"]]
    cores, link = machines[0].samples[0]["cores"], fastest_link(machines)
    print(f"{len(machines)} machines of {cores} cores. Replicas of {sizes} members, and {status['workers']} workers.\n")
    if frozen:
        # Traces are saved in the last epochs before a freeze.
        epochs = epochs[: int(max(it.value("announced_epochs", fault) for it in machines.values())) - 4]

    latencies, changes = [it["latency_ms"] for it in epochs], statistics.median(it["changes"] for it in epochs)
    share, team = 1 if load["is_burst"] else LAST_SHARE, max(sizes) * cores
    least = HOPS * options.hop_ms + SYNCS * options.sync_ms + share * changes * CHANGE_SECONDS / team * 1000
    how = f"{HOPS} hops of {options.hop_ms:g} ms, {SYNCS} syncs of {options.sync_ms:g} ms, and {share:.0%} of "
    how += f"{changes / 1e6:.1f}M changes at {CHANGE_SECONDS * 1e6:g} µs on a replica's {team} cores"
    took = " / ".join(f"{percentile(latencies, it):,.0f}" for it in (50, 99, 100))
    late = sum(it > 300 for it in latencies)
    rows = [[f"{len(epochs)} epochs: p50 / p99 / worst, ms ({late} over 300)", took, f"{least:.0f}", how]]
    on_links = load["changes"] * 2 * ROW_BYTES * (1 + len(sizes)) / (len(machines) * link)
    least = max(load["changes"] * LOADED_ROW_SECONDS / team, on_links)
    how = f"The longer of {load['changes'] / 1e6:.0f}M rows at {LOADED_ROW_SECONDS * 1e6:g} µs on those cores, and "
    how += f"{2 * ROW_BYTES} bytes a row for the log and for each replica, at the {link / 1e6:.0f} MB/s seen on a link"
    rows += [["The load, s", f"{load['latency_ms'] / 1000:.1f}", f"{least:.1f}", how]]
    loaded = announcement(machines, 0)
    start = loaded - load["latency_ms"] / 1000
    phases = list(phase_rows(machines, start, load_phases(start, loaded)))
    if frozen:
        survivors = {index: it for index, it in machines.items() if index not in frozen}
        (recovery, resumed), size = recovery_phases(survivors, fault), (status["checkpoint"] or {}).get("bytes", 0)
        how = f"Fetching a checkpoint of {size / 1e9:.1f} GB over {len(survivors)} such links"
        least = size / len(survivors) / link
        rows += [[f"The stall after freezing {len(frozen)}, s", f"{resumed - fault:.1f}", f"{least:.1f}", how]]
        phases += phase_rows(survivors, fault, recovery)
    table(["What", "Took", "Limit", "How the limit is counted"], rows)
    print_traces(options)
    shares = ["computing", "sending", "disk", "stolen", "idle"]
    table(["Phase, s", "Machines", "50%", "90%", "all", *shares, "why the last was last"], phases)
    steady = epochs[len(epochs) // 5 :]
    times = (announcement(machines, it) for it in (steady[0]["epoch"] - 1, steady[-1]["epoch"]))
    print(f"Epochs {steady[0]['epoch']} to {steady[-1]['epoch']}, on all machines:\n")
    print_costs(machines, next(times), next(times), sum(it["changes"] for it in steady))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--program", default="target/release/tidewater")
    parser.add_argument("--hop-ms", type=float, default=1, help="half of an idle round trip between machines")
    parser.add_argument("--sync-ms", type=float, default=1, help="a small write and sync on an idle machine")
    parser.add_argument("--no-check", action="store_true", help="leave the digests unchecked, which saves minutes")
    report(parser.parse_args())


if __name__ == "__main__":
    main()
