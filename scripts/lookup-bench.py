#!/usr/bin/env python3
"""Measures the CPU that local nodes spend on a look-up of five text ids, at given rates and at saturation.

    pip install ./python pyarrow numpy
    scripts/lookup-bench.py target/release/tidewater --rates 200 5000 0

A rate of 0 sends as fast as the answers come. The nodes take turns, a few customers are far busier than the rest, and
every ring's size is checked against a union-find. The CPU is all that the nodes used, and the next column leaves out
what they use when idle.
"""

import argparse
import json
import random
import selectors
import socket
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from itertools import cycle
from pathlib import Path

import numpy as np
from interfaces import Cluster, Payments, send

IDS, CONNECTIONS = 5, 96

Case = tuple[bytes, list[int]]


def cases(payments: Payments, seed: int, path: str) -> Iterator[Case]:
    customers = np.unique(payments.customer)
    draws = customers[(len(customers) * np.random.default_rng(seed).random((100_000, IDS)) ** 3).astype(int)]
    head = f"POST /v1/{path} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\n"

    def case(numbers: list[int]) -> Case:
        body = json.dumps({"accounts": [f"customer:c{it}" for it in numbers]})
        return f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode(), payments.size[numbers].tolist()

    return cycle([case(it) for it in draws.tolist()])


def used(parent: int) -> tuple[Counter[str], int]:
    """The nodes' nanoseconds of CPU by the name of the thread, and how often their threads were given a core."""
    cpu, turns = Counter[str](), 0
    children = " ".join(it.read_text() for it in Path(f"/proc/{parent}/task").glob("*/children"))
    for thread in (it for node in children.split() for it in Path(f"/proc/{node}/task").iterdir()):
        try:
            running, _, slices = map(int, (thread / "schedstat").read_text().split())
            cpu[(thread / "comm").read_text().strip().rstrip("-0123456789")] += running
            turns += slices
        except OSError:
            continue
    return cpu, turns


def look_up(sockets: list[socket.socket], asked: Iterator[Case], rate: int, seconds: float) -> list[float]:
    """Returns the time that each look-up took."""
    selector, idle, times, sent = selectors.DefaultSelector(), list(sockets), [], 0
    waiting: dict[socket.socket, tuple[float, list[int], bytearray]] = {}
    for it in sockets:
        selector.register(it, selectors.EVENT_READ, it)
    start = time.monotonic()
    while (now := time.monotonic()) < start + seconds or waiting:
        while idle and now < start + seconds and (rate == 0 or sent <= (now - start) * rate):
            (request, sizes), connection = next(asked), idle.pop(0)
            connection.sendall(request)
            waiting[connection], sent = (now, sizes, bytearray()), sent + 1
        for key, _ in selector.select(max(0, start + sent / rate - now) if rate and idle else 0.1):
            began, sizes, reply = waiting[key.data]
            reply += key.data.recv(1 << 16)
            assert reply.startswith(b"HTTP/1.1 200"), reply
            if reply.endswith(b"]}"):
                assert [it["size"] for it in json.loads(reply.partition(b"\r\n\r\n")[2])["accounts"]] == sizes
                times.append(time.monotonic() - began)
                del waiting[key.data]
                idle.append(key.data)
    return times


def measure(parent: int, asked: Iterator[Case], options: argparse.Namespace) -> None:
    before = used(parent)[0].total()
    time.sleep(2)
    idle = (used(parent)[0].total() - before) / 2
    print("| Rate | CPU, µs | Less idle | Wake-ups | Median, ms | p99 | Threads, µs |\n|--:|--:|--:|--:|--:|--:|---|")
    for rate in options.rates:
        ports = (options.port + it % options.nodes for it in range(CONNECTIONS))
        sockets = [socket.create_connection(("127.0.0.1", it)) for it in ports]
        look_up(sockets, asked, rate, 1)
        cpu_before, turns_before = used(parent)
        times = look_up(sockets, asked, rate, options.seconds)
        (cpu, turns), count = used(parent), len(times)
        cpu.subtract(cpu_before)
        each, less_idle = cpu.total() / count / 1000, (cpu.total() - idle * options.seconds) / count / 1000
        threads = ", ".join(f"{name} {it / count / 1000:.0f}" for name, it in cpu.most_common(4))
        median, p99 = 1000 * np.percentile(times, [50, 99])
        cells = f"{each:.0f} | {less_idle:.0f} | {(turns - turns_before) / count:.1f} | {median:.2f} | {p99:.1f}"
        print(f"| {count / options.seconds:.0f} | {cells} | {threads} |", flush=True)
        for it in sockets:
            it.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--rates", nargs="+", type=int, default=[200, 0], help="look-ups a second")
    parser.add_argument("--rows", type=int, default=1_000_000, help="the links that are loaded first")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--named", action="store_true", help="name the epoch, and do not ask for the latest")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--port", type=int, default=12000)
    options = parser.parse_args()
    payments = Payments(options.rows, options.seed)
    layout = [f"--nodes={options.nodes}", f"--workers={options.workers}", "--replicas=1", f"--port={options.port}"]
    layout += ["--epoch-every=manual", "--ids=text", "--kinds=customer,card,device", "--json"]
    with tempfile.TemporaryDirectory(prefix="tidewater-lookups-") as folder:
        words = [options.program, "up", f"{folder}/cluster", *layout]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as nodes:
            try:
                assert nodes.stdout and nodes.stdout.readline(), "the nodes did not start"
                cluster = Cluster(options.program, f"127.0.0.1:{options.port}", Path(folder))
                send(cluster, "http", "links", payments.table("links", "c"), "payments")
                path = f"lookup?epoch={cluster.announce()}" if options.named else "lookup"
                asked = cases(payments, options.seed, path)
                time.sleep(3)
                measure(nodes.pid, asked, options)
            finally:
                nodes.terminate()


if __name__ == "__main__":
    main()
