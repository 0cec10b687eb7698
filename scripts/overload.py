#!/usr/bin/env python3
"""Measures goodput against offered load, on node processes that are short of network, disk or CPU.

    scripts/overload.py sweep network disk cpu > overload.jsonl    # half of capacity to ten times, for each
    scripts/overload.py point disk 100000                          # one run, at that many rows a second
    scripts/overload.py plot overload.jsonl overload.svg           # needs matplotlib

A run loads a graph with nothing capped, and then caps every node while the producers offer epochs at a fixed rate. Then
it lifts the cap, and times the epochs that were already closed, while the producers send their backlogs. Every digest
is checked. The exit status says whether goodput stayed level, and whether those epochs took under 30 s.

Each node has a network namespace, a link and a file system of its own. Links are capped each way by `tbf`, and disks
and CPU by cgroups, version 1. It needs Linux, and root.
"""

import argparse
import collections
import json
import os
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

PORT = 7400
#: Epochs of 40,000 rows, on a graph of 2M links. A higher load is the same epochs, due sooner.
WORKLOAD, EPOCH_ROWS = ["--scale", "0.002", "--rate", "10"], 40_000
MULTIPLES = [0.5, 0.9, 1.2, 2, 4, 10]
RECOVERY_LIMIT_S, LATENCY_TARGET_MS = 30, 300


def sh(command, inside=None):
    enter = ["nsenter", "--net", "--target", str(inside.pid)] if inside else []
    return subprocess.check_output([*enter, "sh", "-ec", command], text=True).strip()


class Machine:
    """One node's namespace, link, disk and cgroups. All go when `stack` closes."""

    def __init__(self, options, index, folder, stack):
        self.options, self.index, self.host = options, index, f"10.0.0.{index + 2}"
        self.namespace = start(stack, "unshare", "--net", "sleep", "infinity")
        while os.readlink(f"/proc/{self.namespace.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        sh(f"ip link add v{index} type veth peer eth0 netns {self.namespace.pid}; ip link set v{index} master hub up")
        sh(f"ip address add {self.host}/24 dev eth0; ip link set eth0 up; ip link set lo up", self.namespace)
        # On a file system that they shared, one node's syncs would wait for another's throttled writes.
        self.data = folder / f"disk-{index}"
        sh(f"mkdir {self.data}; truncate -s 8G {self.data}.img; mkfs.ext4 -q -O ^has_journal {self.data}.img")
        sh(f"mount -o loop,noinit_itable {self.data}.img {self.data}")
        stack.callback(sh, f"umount {self.data}")
        self.device = "{}:{}".format(*(part(self.data.stat().st_dev) for part in (os.major, os.minor)))
        name = f"tidewater-overload-{os.getpid()}-{index}"
        self.groups = {kind: Path("/sys/fs/cgroup", kind, name) for kind in ("blkio", "cpu")}
        for group in self.groups.values():
            group.mkdir()
            stack.callback(group.rmdir)
        join = "".join(f"echo $$ > {group}/cgroup.procs; " for group in self.groups.values())
        node = f"{options.program} node --config {folder}/cluster.toml --id {index} --data {self.data}/data --threads 1"
        log = open((options.logs or folder) / f"node-{index}.log", "w")
        self.node = start(stack, "sh", "-ec", f"{join}exec nsenter -n -t {self.namespace.pid} {node}", stderr=log)
        self.tls = ssl.create_default_context(cafile=folder / "ca.pem")
        self.token = (folder / "write.token").read_text().strip()

    def cap(self, resource, is_on):
        if resource == "network":
            rule = f"add dev {{}} root tbf rate {self.options.mbit}mbit burst 64k latency 50ms" if is_on else "del dev {} root"
            sh("tc qdisc " + rule.format(f"v{self.index}"))
            sh("tc qdisc " + rule.format("eth0"), self.namespace)
        elif resource == "disk":
            limit = int(self.options.disk_mib * 2**20) if is_on else 0
            (self.groups["blkio"] / "blkio.throttle.write_bps_device").write_text(f"{self.device} {limit}")
        else:
            (self.groups["cpu"] / "cpu.cfs_period_us").write_text("10000")
            (self.groups["cpu"] / "cpu.cfs_quota_us").write_text(str(int(self.options.cores * 10000) if is_on else -1))

    def busy_seconds(self, resource):
        """How long that resource, at its cap, needs for all that the node has used of it."""
        if resource == "network":
            counts = json.loads(sh(f"ip -json -stats link show v{self.index}"))[0]["stats64"]
            return [counts[way]["bytes"] * 8 / 1e6 / self.options.mbit for way in ("rx", "tx")]
        if resource == "disk":
            sectors = int(Path(f"/sys/dev/block/{self.device}/stat").read_text().split()[6])
            return [sectors / 2048 / self.options.disk_mib]
        ticks = Path(f"/proc/{self.node.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
        return [sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK") / self.options.cores]

    def request(self, path, body=None):
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "text/csv"}
        request = urllib.request.Request(f"https://{self.host}:{PORT}{path}", body, headers, method=body and "PUT")
        with urllib.request.urlopen(request, context=self.tls, timeout=300) as reply:
            return reply.read().decode()

    def put(self, producer, sequence, size):
        """Sends links that change nothing, as a plain HTTP client would. Returns the seconds that they took."""
        row, began = f"{2**63},{2**63},1\n", time.monotonic()
        body = ("from,to,delta\n" + row * (size // len(row))).encode()
        while True:
            try:
                self.request(f"/v1/admission?producer={producer}&bytes={size}")
                self.request(f"/v1/inputs/links/batches/{producer}/{sequence}", body)
                return round(time.monotonic() - began, 2)
            except urllib.error.HTTPError as refusal:
                time.sleep(int(refusal.headers["Retry-After"]))

    def metrics(self):
        pairs = [line.rpartition(" ") for line in self.request("/metrics").splitlines() if line[:1] != "#"]
        return {name.removeprefix("tidewater_"): float(value) for name, _, value in pairs}


def start(stack, *words, **streams):
    process = subprocess.Popen([*map(str, words)], text=True, **streams)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def all_metrics(machines):
    """Each metric's values, one for each node."""
    values = collections.defaultdict(list)
    with ThreadPoolExecutor(len(machines)) as pool:
        for page in pool.map(Machine.metrics, machines):
            for name, value in page.items():
                values[name].append(value)
    return values


def start_producers(options, folder, machines, stack):
    """Returns the epochs as the first producer hears them, in a list that grows."""
    bench = [options.program, "bench", "--to", ",".join(f"{it.host}:{PORT}" for it in machines), *WORKLOAD]
    bench += ["--ca", folder / "ca.pem", "--token-file", folder / "write.token", "--epochs", 10**6, "--settle", "3s"]
    bench += ["--epoch-every", f"{EPOCH_ROWS * 10**6 // options.rows}us", "--no-check", "--json", "--part"]
    for part in range(1, options.producers):
        start(stack, *bench, f"{part}/{options.producers}", stdout=subprocess.DEVNULL)
    first, epochs = start(stack, *bench, f"0/{options.producers}", stdout=subprocess.PIPE), []

    def listen():
        with open(folder / "record.jsonl", "w", buffering=1) as record:
            for line in first.stdout:
                record.write(line)
                if "digest" in line:
                    epochs.append(json.loads(line))

    threading.Thread(target=listen, daemon=True).start()
    return epochs


def wait_until(is_done, limit):
    """The seconds until `is_done()`, or None if that is over `limit`."""
    began = time.monotonic()
    while not is_done():
        if time.monotonic() > began + limit:
            return None
        time.sleep(0.05)
    return round(time.monotonic() - began, 1)


def send_beside(machines, seconds):
    """Times a live producer's small batches on one node, and a batch of 16 MiB on another, amid the load."""
    end, waits = time.monotonic() + seconds, []
    with ThreadPoolExecutor(1) as pool:
        large = pool.submit(machines[1].put, "large", 0, 16 << 20)
        while time.monotonic() < end or not large.done():
            waits.append(machines[0].put("live", len(waits), 4 << 10))
            time.sleep(0.2)
    live = {"live_batches": len(waits), "live_p50_s": sorted(waits)[len(waits) // 2], "live_worst_s": max(waits)}
    return live | {"large_s": large.result()}


def measure(options, machines, epochs):
    resource, seconds = options.resource, options.seconds
    if wait_until(lambda: epochs, 300) is None:
        sys.exit("the graph was never loaded")
    time.sleep(3)
    uncapped = all_metrics(machines)
    for machine in machines:
        machine.cap(resource, True)
    time.sleep(options.warm_up)
    before, first = all_metrics(machines), len(epochs)
    busy_before = [machine.busy_seconds(resource) for machine in machines]
    began = time.monotonic()
    beside = send_beside(machines, seconds) if options.beside else time.sleep(seconds) or {}
    seconds = round(time.monotonic() - began)
    busy = [max(now - then for now, then in zip(it.busy_seconds(resource), was)) for it, was in zip(machines, busy_before)]
    announced, after = epochs[first:], all_metrics(machines)
    for machine in machines:
        machine.cap(resource, False)
    closed = max(all_metrics(machines)["closed_epochs"])
    recovery = wait_until(lambda: len(epochs) >= closed, 2 * RECOVERY_LIMIT_S)
    heard = len(epochs)
    is_prompt = lambda: len(epochs) > heard and epochs[-1]["latency_ms"] <= LATENCY_TARGET_MS
    back_to_normal = wait_until(is_prompt, options.tail)
    growth = lambda name, over, since=uncapped: int(over(after[name] or [0]) - over(since[name] or [0]))
    refusals = [name for name in after if name.startswith("http_requests") and '"429"' in name]
    return {
        "resource": resource,
        "offered": options.rows,
        "acknowledged": growth("acknowledged_rows_total", sum, before) // seconds,
        "announced": sum(epoch["changes"] for epoch in announced) // seconds,
        "busy": round(sum(busy) / len(busy) / seconds, 2),
        "busiest": round(max(busy) / seconds, 2),
        "p50_ms": sorted(epoch["latency_ms"] for epoch in announced)[len(announced) // 2] if announced else None,
        "checkpoint_mb": growth('peer_sent_bytes_total{lane="bulk"}', sum, before) // 10**6,
        "refusals": sum(growth(name, sum) for name in refusals),
        "elections": growth("ledger_term", max),
        "generations": growth("generations_total", max),
        "largest_node_mib": int(max(after["memory_used_bytes"])) >> 20,
        "saturated_nodes": {it: int(sum(after[f'saturated{{resource="{it}"}}'])) for it in ("network", "disk", "cpu")},
        "recovery_s": recovery,
        "back_to_normal_s": back_to_normal,
    } | beside


def point(options):
    if "OVERLOAD_INSIDE" not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", *sys.argv], os.environ | {"OVERLOAD_INSIDE": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    sh("ip link add hub type bridge; ip address add 10.0.0.1/24 dev hub; ip link set hub up; ip link set lo up")
    with tempfile.TemporaryDirectory(dir=options.scratch) as name:
        folder, hosts = Path(name), ",".join(f"10.0.0.{index + 2}" for index in range(options.nodes))
        sh(f"{options.program} init {folder} --hosts {hosts} --workers {2 * options.nodes} --epoch-every manual")
        with ExitStack() as stack:
            machines = [Machine(options, index, folder, stack) for index in range(options.nodes)]
            sh(f"{options.program} form {folder}")
            result = measure(options, machines, start_producers(options, folder, machines, stack))
        # It complains that the run stopped early, but first says how many epochs it checked.
        check = subprocess.run([options.program, "check", "--json", folder / "record.jsonl"], capture_output=True)
        summary = json.loads(check.stdout.splitlines()[-1])
        print(json.dumps(result | {"checked": summary["checked"], "wrong": summary["wrong"]}))


def sweep(options):
    flags = sys.argv[1 : sys.argv.index("sweep")]

    def run(resource, rows, *more):
        return json.loads(subprocess.check_output([sys.argv[0], *flags, *more, "point", resource, str(int(rows))]))

    failures = []
    for resource in options.resources:
        capacity = run(resource, 10 * EPOCH_ROWS, "--tail", "0")["announced"] or EPOCH_ROWS
        with ThreadPoolExecutor(options.side_by_side) as pool:
            points = list(pool.map(lambda multiple: run(resource, multiple * capacity), MULTIPLES))
        print(*map(json.dumps, points), sep="\n", flush=True)
        failures += [f"{resource}: {failure}" for failure in judge(points)]
    sys.exit("\n".join(failures) or None)


def judge(points):
    peak = max(points, key=lambda it: it["announced"])
    if peak["busy"] < 0.7:
        yield "at the peak, the resource is under 70% busy"
    for it in points:
        if it["offered"] > peak["offered"] and min(it["announced"], it["acknowledged"]) < 0.8 * peak["announced"]:
            yield f"at {it['offered']} rows a second, goodput is under 80% of the peak"
        if it["recovery_s"] is None or it["recovery_s"] > RECOVERY_LIMIT_S:
            yield f"at {it['offered']} rows a second, closed epochs took over 30 s once the cap ended"
        if it["wrong"]:
            yield f"at {it['offered']} rows a second, a digest is wrong"


def plot(options):
    import plotting
    from matplotlib import ticker

    read = lambda path: [json.loads(line) for line in path.read_text().splitlines()] if path else []
    points, before = read(options.record), read(options.before)
    titles = {"network": f"Links of {options.mbit} Mbit/s", "disk": f"Disks of {options.disk_mib:g} MiB/s"}
    titles["cpu"] = f"{options.cores:g} of a core each"
    figure, panels = plotting.panels(len(titles))
    for panel, (resource, title) in zip(panels, titles.items()):
        lines = [(points, "acknowledged", "o-", "C0", ""), (points, "announced", "s-", "C1", "")]
        for record, key, style, colour, note in [*lines, (before, "announced", "x:", "C6", ", without flow control")]:
            if own := [it for it in record if it["resource"] == resource]:
                xs, ys = ([it[name] / 1000 for it in own] for name in ("offered", key))
                panel.plot(xs, ys, style, color=colour, label=key + note)
        panel.set(title=title, xscale="log", xlabel="Offered, thousand rows a second", ylim=(0, panel.get_ylim()[1] * 1.1))
        panel.xaxis.set(major_locator=ticker.LogLocator(subs=(1, 2, 5)), minor_locator=ticker.NullLocator())
        panel.xaxis.set_major_formatter("{x:g}")
    panels[0].set_ylabel("Goodput, thousand rows a second")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside upper center", ncols=3)
    plotting.save(figure, options.picture)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", default="target/release/tidewater")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--producers", type=int, default=4)
    parser.add_argument("--mbit", type=int, default=25, help="each node's link, when that is capped")
    parser.add_argument("--disk-mib", type=float, default=2, help="each node's writes a second, likewise")
    parser.add_argument("--cores", type=float, default=0.2, help="each node's CPU, likewise")
    parser.add_argument("--warm-up", type=int, default=20, help="seconds under the cap, in which queues fill")
    parser.add_argument("--seconds", type=int, default=60, help="how long the cap then lasts, and goodput is measured")
    parser.add_argument("--tail", type=int, default=30, help="how long to wait for latency to be back to normal")
    parser.add_argument("--beside", action="store_true", help="also send small batches, and one of 16 MiB")
    parser.add_argument("--side-by-side", type=int, default=1, help="how many runs of a sweep share this machine")
    parser.add_argument("--scratch", help="where to keep the nodes' disks")
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the nodes' logs")
    commands, resources = parser.add_subparsers(required=True), ["network", "disk", "cpu"]
    command = {run: commands.add_parser(run.__name__) for run in (sweep, point, plot)}
    for run, its_parser in command.items():
        its_parser.set_defaults(run=run)
    command[sweep].add_argument("resources", nargs="+", choices=resources)
    command[point].add_argument("resource", choices=resources)
    command[point].add_argument("rows", type=int, help="offered each second")
    command[plot].add_argument("record", type=Path)
    command[plot].add_argument("picture", type=Path)
    command[plot].add_argument("--before", type=Path, help="another record, to compare with")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
