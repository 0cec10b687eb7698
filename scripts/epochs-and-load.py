#!/usr/bin/env python3
"""Times ordinary epochs on many local nodes, and then a bulk load of CSV on three, to compare two builds.

    scripts/epochs-and-load.py target/release/tidewater

Prints one line of JSON for each part. The epochs' answers are checked, and both lines have digests to compare with the
other build's. A scale of 0 leaves its part out. The defaults suit 32 cores. Linux only.
"""

import argparse
import contextlib
import hashlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any


@contextlib.contextmanager
def cluster(options: argparse.Namespace, nodes: int, threads: int, memory: str) -> Iterator[list[int]]:
    """Yields the process ids of a new cluster's nodes."""
    with tempfile.TemporaryDirectory(prefix="tidewater-costs-") as folder, contextlib.ExitStack() as running:
        layout = [f"--nodes={nodes}", f"--workers={nodes * threads}", f"--port={options.port}", "--replicas=1"]
        subprocess.check_output([options.program, "init", f"{folder}/cluster", *layout, "--epoch-every=manual"])
        pids = []
        for index in range(nodes):
            words = [options.program, "node", f"--config={folder}/cluster/cluster.toml", f"--id={index}"]
            words += [f"--data={folder}/{index}", f"--threads={threads}", f"--memory={memory}"]
            node = running.enter_context(subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            running.callback(node.kill)
            pids.append(node.pid)
        subprocess.check_output([options.program, "form", f"{folder}/cluster"])
        yield pids


def metrics(port: int) -> str:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=10) as reply:
        return str(reply.read().decode())


def gauge(text: str, name: str) -> int:
    return int(re.findall(rf"^tidewater_{name} (\d+)", text, re.M)[0])


def failed_replies(first_port: int, nodes: int) -> Counter[str]:
    """Counts the replies so far that were no success, by their labels."""
    counts: Counter[str] = Counter()
    for port in range(first_port, first_port + nodes):
        for labels, count in re.findall(r"^tidewater_http_requests_total\{(.*)\} (\d+)", metrics(port), re.M):
            if not re.search(r'"2\w\w"', labels):
                counts[labels.replace('"', "")] += int(count)
    return +counts


def cpu_seconds(pids: list[int]) -> float:
    stats = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids)
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def peaks_in_mib(pids: list[int]) -> list[int]:
    return [int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0]) >> 10 for pid in pids]


def time_epochs(options: argparse.Namespace) -> dict[str, object]:
    words = [options.program, "bench", "--json", "--no-check", f"--shape={options.shape}", f"--scale={options.scale}"]
    words += [f"--epochs={options.epochs}", f"--epoch-every={options.epoch_every}", "--settle=3s"]
    words += ["--to", ",".join(f"127.0.0.1:{options.port + index}" for index in range(options.nodes))]
    with tempfile.NamedTemporaryFile("w") as record:
        with cluster(options, options.nodes, 2, "4GiB") as pids:
            epochs: list[dict[str, Any]] = []
            samples, cpu = [], []
            with subprocess.Popen(words, stdout=subprocess.PIPE, text=True) as bench:
                for line in bench.stdout or []:
                    record.write(line)
                    if "digest" in (epoch := json.loads(line)):
                        if not epochs:
                            failed_in_load = failed_replies(options.port, options.nodes)
                        epochs.append(epoch)
                        samples.append(metrics(options.port))
                        cpu.append(cpu_seconds(pids))
            if bench.returncode:
                sys.exit("the benchmark failed")
            failed, peaks = failed_replies(options.port, options.nodes), peaks_in_mib(pids)
        record.flush()
        subprocess.check_output([options.program, "check", record.name])
    from_due = sorted(round(epoch["latency_ms"], 1) for epoch in epochs[1:])
    from_close = sorted(round(epoch["latency_ms"] - epoch["closed_ms"], 1) for epoch in epochs[1:])
    return {
        "p50_ms": statistics.median_low(from_due),
        "p90_ms": from_due[(len(from_due) * 9 - 1) // 10],
        "worst_ms": from_due[-3:],
        "from_close_p50_ms": statistics.median_low(from_close),
        "from_close_worst_ms": from_close[-1],
        "cpu_s": round(cpu[-1] - cpu[0], 1),
        "load_s": round(epochs[0]["latency_ms"] / 1000, 1),
        "peak_mib": sum(peaks),
        "saves": len({gauge(text, "checkpointed_epochs") for text in samples}) - 1,
        "generations": gauge(samples[-1], "generations_total"),
        "epochs_refusing": sum(gauge(text, "refusing_input") for text in samples[1:]),
        "failed_in_load": failed_in_load,
        "failed_in_epochs": failed - failed_in_load,
        "digests": hashlib.sha256("".join(epoch["digest"] for epoch in epochs).encode()).hexdigest()[:16],
    }


def time_load(options: argparse.Namespace) -> dict[str, object]:
    with tempfile.NamedTemporaryFile(suffix=".csv") as links:
        words = [options.program, "generate", "--shape=payments", f"--scale={options.load_scale}", "--epochs=0"]
        with subprocess.Popen(words, stdout=subprocess.PIPE) as generator:
            subprocess.run(["cut", "-d,", "-f2-"], stdin=generator.stdout, stdout=links, check=True)
        if generator.returncode:
            sys.exit("the generator failed")
        os.fsync(links.fileno())
        with cluster(options, 3, 8, "8GiB") as pids:
            began = time.monotonic()
            words = [options.program, "load", links.name, "--json", f"--to=127.0.0.1:{options.port}"]
            announcement = json.loads(subprocess.check_output(words).splitlines()[-1])
            return {
                "bulk_load_s": round(time.monotonic() - began, 2),
                "cpu_s": round(cpu_seconds(pids), 1),
                "peaks_mib": peaks_in_mib(pids),
                "failed": failed_replies(options.port, 3),
                "announcement": announcement,
            }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--nodes", type=int, default=16, help="for the epochs, with two workers each")
    parser.add_argument("--shape", default="identity-skewed", help="for the epochs")
    parser.add_argument("--scale", type=float, default=0.05, help="for the epochs")
    parser.add_argument("--epochs", type=int, default=64)
    parser.add_argument("--epoch-every", default="1s")
    parser.add_argument("--load-scale", type=float, default=0.02, help="of `payments`, for the bulk load")
    parser.add_argument("--port", type=int, default=12000)
    options = parser.parse_args()
    if options.scale:
        print(json.dumps(time_epochs(options)), flush=True)
    if options.load_scale:
        print(json.dumps(time_load(options)))


if __name__ == "__main__":
    main()
