#!/usr/bin/env python3
"""Times epochs with and without a backup under way, and then a restore, on one machine.

    scripts/backup-bench.py target/release/tidewater file:///tmp/store /tmp/store --scale 0.02

Whole backups, each to a new prefix, follow one another for 20 s, and then none runs for 20 s. An epoch
counts as "during" if a backup was under way from its close to its announcement.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

TURN_SECONDS = 20
WARM_UP_EPOCHS = 10


def flags() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("url", help="the store")
    parser.add_argument("files", type=Path, help="the folder behind that URL, so that old backups can be deleted")
    parser.add_argument("--scale", default="0.02")
    parser.add_argument("--epochs", default="240")
    parser.add_argument("--nodes", default="5")
    parser.add_argument("--archive", action="store_true", help="keep an archive instead, and restore from that")
    return parser.parse_args()


def up(options: argparse.Namespace, folder: str, *more: str) -> "subprocess.Popen[str]":
    """Returns once the cluster serves."""
    shape = ["--nodes", options.nodes, "--workers", "20", "--epoch-every", "manual", "--json"]
    nodes = subprocess.Popen([options.program, "up", folder, *shape, *more], stdout=subprocess.PIPE, text=True)
    assert nodes.stdout and nodes.stdout.readline()
    return nodes


def run(options: argparse.Namespace, *words: str) -> Any:
    return json.loads(subprocess.check_output([options.program, *words, "--json"]).splitlines()[0])


def back_up_in_turns(options: argparse.Namespace, stop: threading.Event, spans: list[tuple[float, float]]) -> None:
    while not stop.wait(TURN_SECONDS):
        turn_ends = time.monotonic() + TURN_SECONDS
        while (began := time.monotonic()) < turn_ends and not stop.is_set():
            run(options, "backup", f"{options.url}/{len(spans)}")
            spans.append((began, time.monotonic()))
            subprocess.run(["chrt", "--idle", "0", "rm", "-r", options.files / str(len(spans) - 1)], check=True)


def time_epochs(options: argparse.Namespace) -> str:
    """Returns the last epoch's digest."""
    nodes = ",".join(f"127.0.0.1:{7400 + node}" for node in range(int(options.nodes)))
    load = ["--to", nodes, "--scale", options.scale, "--epochs", options.epochs, "--no-check", "--json"]
    bench = subprocess.Popen([options.program, "bench", *load], stdout=subprocess.PIPE, text=True)
    spans: list[tuple[float, float]] = []
    stop, epochs, digest = threading.Event(), [], ""
    backups = threading.Thread(target=back_up_in_turns, args=(options, stop, spans))
    if options.archive:
        stop.set()
    for epoch in map(json.loads, bench.stdout or []):
        if epoch.get("epoch") == WARM_UP_EPOCHS:
            backups.start()
        elif epoch.get("epoch", 0) > WARM_UP_EPOCHS:
            epochs.append((time.monotonic(), epoch["latency_ms"]))
            digest = epoch["digest"]
    stop.set()
    backups.join()
    assert bench.wait() == 0
    during = [ms for at, ms in epochs if any(began < at - ms / 1000 and at < ended for began, ended in spans)]
    without = [ms for at, ms in epochs if not any(began < at < ended + 1 for began, ended in spans)]
    for name, times in [("without a backup", without), ("during a backup", during)]:
        if len(times) > 1:
            cuts = statistics.quantiles(times, n=100, method="inclusive")
            print(f"{len(times)} epochs {name}: p50 {cuts[49]:.0f}, p90 {cuts[89]:.0f}, p99 {cuts[98]:.0f} ms")
    if spans:
        print(f"{len(spans)} backups: median {statistics.median(ended - began for began, ended in spans):.1f} s")
    return digest


def main() -> None:
    options = flags()
    last = f"{options.url}/last"
    with tempfile.TemporaryDirectory() as folder, up(options, folder, *["--archive", last] * options.archive) as nodes:
        try:
            digest = time_epochs(options)
            if not options.archive:
                print(f"a backup has {run(options, 'backup', last)['bytes'] / 1e6:.0f} MB")
            while options.archive and (now := run(options, "status"))["archive"]["epoch"] != now["announced_epoch"]:
                time.sleep(0.1)
        finally:
            nodes.terminate()
    began = time.monotonic()
    with tempfile.TemporaryDirectory() as folder, up(options, folder, "--from", last) as nodes:
        try:
            print(f"restored and serving after {time.monotonic() - began:.1f} s")
            epoch = str(run(options, "status")["open_epoch"])
            urllib.request.urlopen(f"http://127.0.0.1:7400/v1/epochs/{epoch}/close", b"")
            assert run(options, "watch", "--from", epoch, "--count", "1")["digest"] == digest
            print(f"announced an empty epoch with the same digest after {time.monotonic() - began:.1f} s")
        finally:
            nodes.terminate()


if __name__ == "__main__":
    main()
