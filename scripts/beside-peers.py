#!/usr/bin/env python3
"""Times builds of Tidewater and three other programs on one workload file, in turn, on the same cores.

    scripts/beside-peers.py now=target/release/tidewater old=../old/target/release/tidewater

The others are in experiments/peers, and this builds them: differential-dataflow, a spanning forest on one thread, and a
union-find that starts afresh in every epoch. Every program must give the same digest for every epoch.

Each epoch is given whole, once the last has been answered, so a latency includes taking in all of its rows. Tidewater
is one node, fed over HTTP by `replay` from the next 3 cores, which are not counted. Only Tidewater keeps a log,
checkpoints and history. The others' epochs are timed from parsed rows, and the union-find's from dense ids as well.
Linux only.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from processes import FEEDER_CORES, pinned, read

ROOT = Path(__file__).resolve().parent.parent
PEERS = ROOT / "target/peers"


@dataclass
class Run:
    """What one program did. The latencies and the CPU leave out epoch 0, which is the load."""

    digests: list[str]
    latencies_ms: list[float]
    cpu_ms: float
    load_seconds: float
    peak_bytes: int

    def __str__(self) -> str:
        return (
            f"load {self.load_seconds:.1f} s; p50 {statistics.median(self.latencies_ms):.0f} ms,"
            f" worst {max(self.latencies_ms):.0f}; CPU {self.cpu_ms / len(self.latencies_ms):.0f} ms an epoch;"
            f" peak {self.peak_bytes >> 20} MiB"
        )


def run_peer(words: list[str], options: argparse.Namespace, workload: Path) -> Run:
    cores = f"{options.first_core}-{options.first_core + options.cores - 1}"
    command = ["taskset", "-c", cores, str(PEERS / "release" / words[0]), *words[1:]]
    start = time.monotonic()
    with workload.open() as rows, subprocess.Popen(command, stdin=rows, stdout=subprocess.PIPE) as peer:
        epochs = [json.loads(line) | {"seconds": time.monotonic() - start} for line in peer.stdout or []]
        _, status, usage = os.wait4(peer.pid, 0)
    if status:
        sys.exit(f"{words[0]} failed with status {status}")
    return Run(
        digests=[epoch["digest"] for epoch in epochs],
        latencies_ms=[epoch["latency_ms"] for epoch in epochs[1:]],
        cpu_ms=sum(epoch["cpu_ms"] for epoch in epochs[1:]),
        load_seconds=epochs[0]["seconds"],
        peak_bytes=usage.ru_maxrss << 10,
    )


def run_tidewater(program: str, options: argparse.Namespace, workload: Path) -> Run:
    port, log = 12000 + 100 * options.first_core, workload.with_name("log")
    with tempfile.TemporaryDirectory(dir=workload.parent) as folder:
        layout = ["--nodes=1", f"--workers={options.cores}", f"--port={port}", "--epoch-every=manual"]
        subprocess.check_output([program, "init", folder, *layout])
        words: list[object] = [program, "node", f"--config={folder}/cluster.toml", "--id=0", f"--data={folder}/data"]
        with pinned(options.first_core, options.cores, [*words, f"--threads={options.cores}"], log) as node:
            # The first version has no such command, and forms by itself.
            subprocess.run([program, "form", folder], capture_output=True, check=False)
            start = read([node], 0)
            words = [program, "replay", workload, "--json", f"--to=127.0.0.1:{port}"]
            with pinned(options.first_core + options.cores, FEEDER_CORES, words, log) as replay:
                lines = map(json.loads, replay.stdout or [])
                epochs = [(epoch, read([node], 0)) for epoch in lines if "digest" in epoch]
                if replay.wait():
                    sys.exit(log.read_text()[-1000:])
    loaded, last = epochs[0][1], epochs[-1][1]
    return Run(
        digests=[epoch["digest"] for epoch, _ in epochs],
        latencies_ms=[epoch["latency_ms"] for epoch, _ in epochs[1:]],
        cpu_ms=1000 * (last.cpu_seconds - loaded.cpu_seconds),
        load_seconds=loaded.seconds - start.seconds,
        peak_bytes=last.peak_bytes,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("builds", nargs="+", metavar="[NAME=]PROGRAM", help="the first also generates the workload")
    parser.add_argument("--shape", default="payments")
    parser.add_argument("--scale", type=float, default=0.02)
    parser.add_argument("--epochs", type=int, default=40)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--without", choices=["forest", "differential"], help="a program to leave out")
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--first-core", type=int, default=0, help="so that several runs can share a machine")
    options = parser.parse_args()
    if options.epochs < 1:
        parser.error("give at least one epoch")
    manifest = ROOT / "experiments/peers/Cargo.toml"
    subprocess.check_call(["cargo", "build", "-q", "--release", f"--manifest-path={manifest}", f"--target-dir={PEERS}"])
    contenders: dict[str, Callable[[argparse.Namespace, Path], Run]] = {
        "union-find": partial(run_peer, ["union_find", "--threads", str(options.cores)]),
        "forest": partial(run_peer, ["forest", "--sketch", "1"]),
    }
    for build in options.builds:
        name, _, program = build.rpartition("=")
        contenders[name or program] = partial(run_tidewater, program)
    contenders["differential"] = partial(run_peer, ["differential", "--threads", str(options.cores)])
    contenders.pop(options.without, None)
    with tempfile.TemporaryDirectory(prefix="tidewater-peers-") as folder:
        workload = Path(folder) / "workload.csv"
        with workload.open("w") as file:
            recipe = [f"--{name}={getattr(options, name)}" for name in ("shape", "scale", "epochs", "seed")]
            subprocess.check_call([options.builds[0].rpartition("=")[2], "generate", *recipe], stdout=file)
            os.fsync(file.fileno())
        right: list[str] = []
        for _ in range(options.rounds):
            for name, contender in contenders.items():
                run = contender(options, workload)
                right = right or run.digests
                if run.digests != right or len(right) != options.epochs + 1:
                    sys.exit(f"the digests of {name} differ from those of the union-find")
                print(f"{options.shape}, {name}: {run}; {len(right)} digests agree", flush=True)


if __name__ == "__main__":
    main()
