#!/usr/bin/env python3
"""Times each way to send rows and to read answers, over HTTP, by the command and from Python, on three local nodes.

    pip install ./python pyarrow numpy
    scripts/interfaces.py target/release/tidewater --rows 1000 1000000

The seed draws payments, whose customers share devices and cards unevenly. Each way of sending gets ids of its own, and
is timed until its rows are announced. A read is timed on the idle cluster, and its cell is the median / the worst.
Ring sizes are checked against a union-find. Every time is in ms.
"""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from itertools import count
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv
import pyarrow.parquet
import tidewater
import urllib3

MAPPING = "customer:customer=device:device,card:card"
BATCH_ROWS, CONNECTIONS = 8000, 8


def ring_sizes(accounts: int, links: Iterable[tuple[int, int]]) -> Any:
    parent = list(range(accounts))

    def root(account: int) -> int:
        while parent[account] != account:
            parent[account] = parent[parent[account]]
            account = parent[account]
        return account

    for one, other in links:
        parent[root(one)] = root(other)
    rings = np.array([root(it) for it in range(accounts)])
    return np.bincount(rings)[rings]


class Payments:
    """Each payment makes two links. Most rings are small, and a few busy devices make one large one."""

    def __init__(self, rows: int, seed: int) -> None:
        draw, size = np.random.default_rng(seed), rows // 2
        self.customer = draw.integers(size, size=size)
        shared = (size * draw.random(size) ** draw.uniform(3, 6)).astype(int)
        self.device = np.where(draw.random(size) < draw.uniform(0.2, 0.5), shared, self.customer)
        self.card = np.where(draw.random(size) < 0.05, draw.integers(size, size=size), self.customer)
        others = np.concatenate([self.device + size, self.card + 2 * size])
        self.size = ring_sizes(3 * size, zip(self.customer.tolist() * 2, others.tolist(), strict=True))

    def table(self, kind: str, prefix: str) -> pa.Table:
        def ids(column: str, written_kind: bool) -> pa.Array:
            start = f"{column}:{prefix}" if written_kind else prefix
            return pc.binary_join_element_wise(start, pa.array(getattr(self, column)).cast(pa.string()), "")

        now = datetime.now(UTC)
        if kind == "events":
            columns = {it: ids(it, False) for it in ("customer", "device", "card")}
            return pa.table(columns | {"ts": pa.repeat(now, len(self.customer))})
        others = pa.concat_arrays([ids("device", True), ids("card", True)])
        name, value = ("delta", 1) if kind == "links" else ("until", now + timedelta(days=90))
        customers = pa.concat_arrays([ids("customer", True)] * 2)
        return pa.table({"from": customers, "to": others, name: pa.repeat(value, len(others))})


class Cluster:
    """One cluster, through its three interfaces."""

    def __init__(self, program: str, address: str, folder: Path) -> None:
        self.program, self.address, self.folder = program, address, folder
        self.client, self.pool = tidewater.Client(address), urllib3.PoolManager(maxsize=CONNECTIONS)
        self.has_events = "--link " in self.command("load", "--help")

    def command(self, *words: object, given: str = "") -> str:
        line = [self.program, *map(str, words), f"--to={self.address}"]
        done = subprocess.run(line, input=given, text=True, capture_output=True, check=False)
        assert done.returncode == 0, done.stderr
        return done.stdout

    def http(self, path: str, method: str = "GET", **more: Any) -> bytes:
        reply = self.pool.request(method, f"http://{self.address}/v1/{path}", retries=False, **more)
        while method == "PUT" and reply.status in (429, 503):
            time.sleep(0.05)
            reply = self.pool.request(method, f"http://{self.address}/v1/{path}", retries=False, **more)
        assert reply.status == 200, reply.data
        return bytes(reply.data)

    def announce(self) -> int:
        epoch = int(self.client.status()["open_epoch"])
        self.client.close(epoch)
        self.client.wait_for(epoch)
        return epoch


@contextmanager
def started(program: str, port: int) -> Iterator[Cluster]:
    layout = ["--nodes=3", "--workers=24", "--replicas=1", f"--port={port}", "--epoch-every=manual"]
    with tempfile.TemporaryDirectory(prefix="tidewater-interfaces-") as folder:
        words = [program, "up", f"{folder}/cluster", *layout, "--ids=text", "--kinds=customer,card,device", "--json"]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as nodes:
            try:
                assert nodes.stdout and nodes.stdout.readline(), "the nodes did not start"
                yield Cluster(program, f"127.0.0.1:{port}", Path(folder))
            finally:
                nodes.terminate()


def timed(call: Callable[[], object]) -> float:
    start = time.monotonic()
    call()
    return 1000 * (time.monotonic() - start)


def show(ms: float) -> str:
    return f"{ms:.{0 if ms >= 10 else 1}f}"


def as_csv(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    pyarrow.csv.write_csv(table, sink)
    return bytes(sink.getvalue())


def send(cluster: Cluster, way: str, kind: str, table: pa.Table, name: str) -> float:
    """Files and bodies are made before the clock starts."""
    events, into = kind == "events", "links" if kind == "links" else "sightings"
    mapping = {"link": MAPPING, "time": "ts", "for": "90d"} if events else {}
    if way == "python":
        more = {"events": tidewater.Events(MAPPING, time="ts", duration="90d")} if events else {"input": into}
        return timed(lambda: (cluster.client.send(table, **more), cluster.announce()))
    if way == "http":
        bodies = [as_csv(table.slice(at, BATCH_ROWS)) for at in range(0, len(table), BATCH_ROWS)]

        def put(number: int, body: bytes) -> None:
            path = f"inputs/{into}/batches/{name}/{number}?{urlencode(mapping)}"
            cluster.http(path, "PUT", body=body, headers={"Content-Type": "text/csv"})

        with ThreadPoolExecutor(CONNECTIONS) as senders:
            return timed(lambda: (list(senders.map(put, count(), bodies)), cluster.announce()))
    file = cluster.folder / f"{name}.{way}"
    (pyarrow.csv.write_csv if way == "csv" else pyarrow.parquet.write_table)(table, file)
    flags = [f"--{flag}={value}" for flag, value in mapping.items()]
    return timed(lambda: cluster.command("load", file, f"--input={into}", *flags))


def time_sending(cluster: Cluster, payments: Payments) -> None:
    sample = payments.customer[:1000]
    for kind in ["links", "sightings", "events"][: 3 if cluster.has_events else 2]:
        cells = []
        for way in ("http", "csv", "parquet", "python"):
            prefix = f"{kind}-{way}-"
            cells.append(show(send(cluster, way, kind, payments.table(kind, prefix), prefix)))
            found = cluster.client.lookup([f"customer:{prefix}{it}" for it in sample])
            assert found["size"].to_pylist() == payments.size[sample].tolist(), f"wrong sizes from {prefix}"
        print(f"| Send {kind} | {cells[0]} | {cells[1]} (CSV), {cells[2]} (Parquet) | {cells[3]} |", flush=True)


def row(name: str, cases: Sequence[Any], *ways: Callable[[Any], object]) -> None:
    """The ways are HTTP, the command and Python. Each takes the cases in turn, for up to a second."""
    cells = []
    for way in ways:
        times: list[float] = []
        for case in cases:
            if sum(times) < 1000:
                times.append(timed(lambda: way(case)))  # noqa: B023
        cells.append(show(statistics.median(times)) + (f" / {show(max(times))}" if len(times) > 1 else ""))
    print(f"| {name} | {' | '.join(cells)} |", flush=True)


def time_reading(cluster: Cluster, payments: Payments) -> None:
    client, http, command = cluster.client, cluster.http, cluster.command
    customers = np.random.default_rng(0).permutation(np.unique(payments.customer))
    sizes, epoch = payments.size[customers], client.status()["announced_epoch"]

    def names(numbers: Any) -> list[str]:
        return [f"customer:links-http-{it}" for it in numbers]

    def look_ups(name: str, cases: list[list[str]], assumed: int) -> None:
        def pairs(ids: list[str]) -> dict[str, Any]:
            return {"assuming": [(ids[0], it) for it in ids[1 : 1 + assumed]]} if assumed else {}

        def flags(ids: list[str]) -> list[str]:
            return [word for pair in pairs(ids).get("assuming", []) for word in ("--assuming", *pair)]

        row(
            name,
            cases,
            lambda ids: http("lookup", "POST", json={"accounts": ids} | pairs(ids)),
            lambda ids: command("lookup", *flags(ids), given="\n".join(ids) + "\n"),
            lambda ids: client.lookup(ids, **pairs(ids)),
        )

    anyone, large = names(customers[:10000]), names(customers[sizes == sizes.max()][:101])
    small = names(customers[sizes < sizes.max()][:100])
    fives = [anyone[at : at + 5] for at in range(0, min(500, len(anyone) - 5), 5)]
    row("Look up 1", anyone[:100], lambda it: http(f"accounts/{it}"), lambda it: command("lookup", it), client.ring)
    look_ups("Look up 5", fives, 0)
    if cluster.has_events:
        look_ups("Look up 5, assuming 2 links", fives, 2)
    look_ups(f"Look up {len(anyone)}", [anyone] * 5, 0)
    row(
        "Path in the largest ring",
        large[1:],
        lambda it: http(f"paths?from={large[0]}&to={it}"),
        lambda it: command("path", large[0], it),
        lambda it: client.path(large[0], it),
    )

    def pages(path: str) -> None:
        page = json.loads(http(path))
        while page["next"]:
            page = json.loads(http(f"{path}&{urlencode({'after': page['next']})}"))

    for name, cases in [("a small ring", small), (f"a ring of {sizes.max()}", large[:3])]:
        row(
            f"Members of {name}",
            cases,
            lambda it: pages(f"rings/{it}/members?limit=10000&epoch={epoch}"),
            lambda it: command("ring", it, f"--limit={sizes.max()}"),
            lambda it: list(client.members(client.ring(it))),
        )

    row(
        "Evidence of a small ring",
        small,
        lambda it: http(f"rings/{it}/evidence"),
        lambda it: command("evidence", it),
        client.evidence,
    )
    row(
        "The 100 largest rings",
        [100] * 5,
        lambda it: http(f"rings?limit={it}"),
        lambda it: command("rings", f"--limit={it}"),
        lambda it: client.rings(limit=it),
    )
    client.send([(it, True) for it in anyone], input="flags")
    row(
        f"Alerts of {len(anyone)} new flags",
        [cluster.announce()] * 3,
        lambda it: pages(f"alerts/{it}?limit=10000"),
        lambda it: command("alerts", f"--from={it}", "--count=1"),
        lambda it: next(client.alerts(it)),
    )
    row(
        "Export `rings`",
        ["rings"],
        lambda it: http(f"outputs/{it}"),
        lambda it: command("export", it, f"--out={cluster.folder}/out.parquet"),
        client.export,
    )
    print(f"The export has {pyarrow.parquet.read_metadata(cluster.folder / 'out.parquet').num_rows} rows.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("--rows", nargs="+", type=int, default=[1000, 1_000_000], help="the links that each way sends")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--port", type=int, default=12000)
    options = parser.parse_args()
    for rows in options.rows:
        print(f"| {rows} links, seed {options.seed} | HTTP | Command | Python |\n|---|--:|--:|--:|")
        payments = Payments(rows, options.seed)
        with started(options.program, options.port) as cluster:
            time_sending(cluster, payments)
            time_reading(cluster, payments)


if __name__ == "__main__":
    main()
