#!/usr/bin/env python3
"""Times epochs and look-ups while a machine, the leader or the leader's zone is lost and comes back.

    scripts/outages.py [--program target/release/tidewater] [--nodes 3 9] [--rounds 10]

Each round starts a local cluster of three zones under `tidewater bench`, and inflicts each fault once, 30 ms
before a close. Nodes reach each other through a proxy, which delays what crosses zones and can cut links.
The producer knows every node, and may be connected to a victim. Look-ups go to a node that is no victim.
It prints a JSON line for each fault and then a table, and fails if a digest is wrong or a time is over 1 s.
"""

import argparse
import asyncio
import json
import multiprocessing
import random
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import asdict, dataclass
from itertools import product
from pathlib import Path
from typing import Any

ZONES = 3
TARGET_MS = 1000
#: Long enough for the victims' replica to be stopped.
AWAY_S = 4
#: Epochs before the first fault, and after each return to full strength.
CALM_EPOCHS = 3
#: The most epochs that one fault may take, with the return.
EPOCHS_PER_FAULT = 16


@dataclass
class Outcome:
    nodes: int
    victims: str
    fault: str
    epoch_ms: int
    look_up_ms: int


def zone_of(node: int) -> int:
    return node % ZONES


def run_proxy(links: dict[tuple[int, int], tuple[socket.socket, int]], is_cut: Any, delay: float) -> None:
    """Joins each listener to its port. Bytes are held while `is_cut` says so of just one end."""

    async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, ends: tuple[int, int]) -> None:
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(64)
        lag = delay if zone_of(ends[0]) != zone_of(ends[1]) else 0

        async def read() -> None:
            with suppress(OSError):
                while data := await reader.read(1 << 18):
                    await queue.put((time.monotonic() + lag, data))
            await queue.put((0, b""))

        reading = asyncio.create_task(read())
        with suppress(OSError):
            while True:
                due, data = await queue.get()
                if (wait := due - time.monotonic()) > 0:
                    await asyncio.sleep(wait)
                await until_joined(ends)
                if not data:
                    break
                writer.write(data)
                await writer.drain()
        reading.cancel()
        writer.close()

    async def until_joined(ends: tuple[int, int]) -> None:
        while is_cut[ends[0]] != is_cut[ends[1]]:
            await asyncio.sleep(0.01)

    async def serve(ends: tuple[int, int], listener: socket.socket, port: int) -> None:
        async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await until_joined(ends)
            with suppress(OSError):
                far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(pump(reader, far_writer, ends), pump(far_reader, writer, ends))
            writer.close()

        await (await asyncio.start_server(join, sock=listener)).serve_forever()

    async def serve_all() -> None:
        await asyncio.gather(*(serve(ends, *link) for ends, link in links.items()))

    asyncio.run(serve_all())


def wait_until(what: str, is_done: Callable[[], object]) -> None:
    deadline = time.monotonic() + 90
    while not is_done():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting until {what}")
        time.sleep(0.005)


class Cluster:
    def __init__(self, options: argparse.Namespace, count: int, stack: ExitStack) -> None:
        self.options, self.count, self.stack = options, count, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="tidewater-outages-")))
        self.is_cut = multiprocessing.RawArray("b", count)
        shape = ["--nodes", count, "--zones", ZONES, "--workers", 6, "--port", options.port]
        self.run("init", self.folder, *shape, "--epoch-every", "manual")
        self._route_through_proxy()
        self.nodes = [self._start(node) for node in range(count)]
        self.run("form", self.folder)
        wait_until("every replica runs", self.is_whole)

    def run(self, *arguments: object) -> None:
        subprocess.run([self.options.program, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)

    def spawn(self, *arguments: object, **streams: Any) -> subprocess.Popen[str]:
        process = self.stack.enter_context(
            subprocess.Popen([self.options.program, *map(str, arguments)], text=True, **streams)
        )
        self.stack.callback(process.kill)
        return process

    def _route_through_proxy(self) -> None:
        shared, links = (self.folder / "cluster.toml").read_text(), {}
        for node in range(self.count):
            own = shared
            for peer, port in enumerate(re.findall(r'peer = "127.0.0.1:(\d+)"', shared)):
                if peer != node:
                    listener = self.stack.enter_context(socket.create_server(("127.0.0.1", 0)))
                    links[node, peer] = (listener, int(port))
                    own = own.replace(f':{port}"', f':{listener.getsockname()[1]}"')
            (self.folder / f"cluster-{node}.toml").write_text(own)
        arguments = (links, self.is_cut, self.options.delay_ms / 1e3)
        proxy = multiprocessing.get_context("fork").Process(target=run_proxy, args=arguments)
        proxy.start()
        self.stack.callback(proxy.kill)

    def _start(self, node: int) -> subprocess.Popen[str]:
        log = self.stack.enter_context((self.folder / f"node-{node}.log").open("w"))
        place = ["--config", self.folder / f"cluster-{node}.toml", "--id", node, "--data", self.folder / str(node)]
        return self.spawn("node", *place, "--threads", 2, "--memory", "2GiB", stdout=log, stderr=log)

    def address(self, node: int) -> str:
        return f"127.0.0.1:{self.options.port + node}"

    def get(self, node: int, path: str) -> Any:
        """The reply, or None if there is no good one."""
        try:
            with urllib.request.urlopen(f"http://{self.address(node)}{path}", timeout=10) as reply:
                return json.load(reply)
        except OSError:
            return None

    def status(self) -> Any:
        deadline = time.monotonic() + 30
        while not (status := self.get(0, "/v1/status")) and time.monotonic() < deadline:
            time.sleep(0.05)
        return status

    def is_whole(self) -> bool:
        time.sleep(0.2)
        return sum(len(generation["nodes"]) for generation in self.status()["generations"]) == self.count

    def set_lost(self, victims: list[int], fault: str, is_lost: bool) -> None:
        for node in victims:
            if fault == "frozen":
                self.nodes[node].send_signal(signal.SIGSTOP if is_lost else signal.SIGCONT)
            else:
                self.is_cut[node] = is_lost


class Load:
    """A benchmark of so many epochs, which checks their digests at its end."""

    def __init__(self, cluster: Cluster, epochs: int) -> None:
        to = ",".join(map(cluster.address, range(cluster.count)))
        flags = ["--scale", cluster.options.scale, "--epochs", epochs, "--json"]
        self._bench = cluster.spawn("bench", "--to", to, *flags, stdout=subprocess.PIPE)
        self.latencies_ms: list[float] = []
        self._due = 0.0
        self._last: dict[str, Any] = {}
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def _read(self) -> None:
        for line in self._bench.stdout or []:
            self._last = json.loads(line)
            if "latency_ms" in self._last:
                self._due = time.monotonic() - self._last["latency_ms"] / 1e3
                self.latencies_ms.append(self._last["latency_ms"])

    def wait_for_epochs(self, count: int) -> None:
        end = len(self.latencies_ms) + count
        wait_until("more epochs are announced", lambda: len(self.latencies_ms) >= end)

    def wait_until_just_before_a_close(self) -> None:
        time.sleep((self._due - 0.03 - time.monotonic()) % 1)

    def check(self) -> None:
        self._reader.join()
        if self._bench.wait() != 0 or self._last["wrong"] != 0 or self._last["checked"] == 0:
            raise SystemExit(f"error: the digests were not all right: {self._last}")


def look_up_until(stop: threading.Event, cluster: Cluster, node: int, waits_ms: list[float]) -> None:
    """A look-up that is refused is repeated, and timed from its first attempt."""
    while not stop.wait(0.02):
        began, path = time.monotonic(), f"/v1/accounts/{random.randrange(1000)}"
        while cluster.get(node, path) is None and not stop.wait(0.02):
            pass
        waits_ms.append((time.monotonic() - began) * 1e3)


def inflict(cluster: Cluster, load: Load, victims: str, fault: str) -> Outcome:
    leader, nodes = cluster.status()["leader"], range(cluster.count)
    lost = {
        "machine": [random.choice([node for node in nodes if node != leader])],
        "leader": [leader],
        "leader's zone": [node for node in nodes if zone_of(node) == zone_of(leader)],
    }[victims]
    stop, waits_ms, first = threading.Event(), list[float](), len(load.latencies_ms)
    witness = random.choice([node for node in nodes if node not in lost])
    reader = threading.Thread(target=look_up_until, args=(stop, cluster, witness, waits_ms), daemon=True)
    reader.start()
    load.wait_until_just_before_a_close()
    cluster.set_lost(lost, fault, True)
    time.sleep(AWAY_S)
    cluster.set_lost(lost, fault, False)
    wait_until("every replica is back", cluster.is_whole)
    load.wait_for_epochs(CALM_EPOCHS)
    stop.set()
    reader.join()
    return Outcome(cluster.count, victims, fault, round(max(load.latencies_ms[first:])), round(max(waits_ms)))


def one_round(options: argparse.Namespace, count: int) -> Iterator[Outcome]:
    kinds = ["machine", "leader", "leader's zone"][: 2 if count == ZONES else 3]
    faults = list(product(kinds, ["frozen", "cut off"]))
    with ExitStack() as stack:
        cluster = Cluster(options, count, stack)
        load = Load(cluster, CALM_EPOCHS + EPOCHS_PER_FAULT * len(faults))
        load.wait_for_epochs(1 + CALM_EPOCHS)
        for victims, fault in random.sample(faults, len(faults)):
            yield inflict(cluster, load, victims, fault)
        load.check()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", default="target/release/tidewater")
    parser.add_argument("--nodes", type=int, nargs="+", default=[3, 9])
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--scale", default="0.002", help="of the benchmark's load")
    parser.add_argument("--delay-ms", type=float, default=2, help="between zones, each way")
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    random.seed(options.seed)
    cases: dict[tuple[int, str, str], list[Outcome]] = {}
    for count, _ in product(options.nodes, range(options.rounds)):
        for outcome in one_round(options, count):
            print(json.dumps(asdict(outcome)), flush=True)
            cases.setdefault((count, outcome.victims, outcome.fault), []).append(outcome)
    print("\n| Nodes | Victims | Fault | Worst epoch, ms | Worst look-up, ms | Within 1 s |\n|--:|---|---|--:|--:|--:|")
    misses = 0
    for (count, victims, fault), runs in sorted(cases.items()):
        met = sum(max(it.epoch_ms, it.look_up_ms) <= TARGET_MS for it in runs)
        worst = f"{max(it.epoch_ms for it in runs)} | {max(it.look_up_ms for it in runs)}"
        print(f"| {count} | {victims} | {fault} | {worst} | {met} of {len(runs)} |")
        misses += len(runs) - met
    return 1 if misses else 0


if __name__ == "__main__":
    sys.exit(main())
