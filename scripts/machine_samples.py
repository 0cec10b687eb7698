"""Samples what one machine and its node have used so far, for `where-the-time-goes.py`. Linux only.

A sample is a flat JSON object. `at` is the time of day, and the others are these:

- `machine.KIND`: seconds of the machine's cores, from `/proc/stat`.
- `user.THREAD`, `system.THREAD`: CPU seconds of the node's threads of that name.
- `queued.THREAD`: seconds for which those threads were ready to run, and had no core.
- `sent`, `segments`: the bytes that the machine has sent, and its TCP segments.
- The node's metrics, by their names without `tidewater_`. They are missing while it gives none.
"""

import contextlib
import gzip
import json
import os
import re
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

Sample = dict[str, float]

PERIOD_SECONDS = 0.5
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
KINDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
BUSY = ("user", "nice", "system", "irq", "softirq")
METRICS = (
    "peer_(?:sent|received)_bytes|peer_sent_messages|generations|(?:announced|closed|checkpointed)_epochs"
    "|acknowledged_rows|refusing_input|memory_used_bytes|ledger_term|held_batches|ready|serving|missing_fragments"
)


def of_machine() -> Sample:
    lines = Path("/proc/stat").read_text().splitlines()
    sample = {f"machine.{kind}": int(it) * TICK_SECONDS for kind, it in zip(KINDS, lines[0].split()[1:], strict=False)}
    sample["cores"] = sum(line.startswith("cpu") for line in lines) - 1
    links = [line.split() for line in Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]]
    sample["sent"] = max(int(it[9]) for it in links)
    names, values = (it.split() for it in Path("/proc/net/snmp").read_text().splitlines() if it.startswith("Tcp:"))
    sample["segments"] = int(values[names.index("OutSegs")])
    return sample


def of_threads(process: int, seen: dict[str, Sample]) -> Sample:
    """Threads that have ended count for what they had when they were last `seen`."""
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{process}/task").iterdir():
            with contextlib.suppress(OSError):
                name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
                name, (user, system) = name.rstrip("-0123456789 "), rest.split()[11:13]
                seen[task.name] = {f"user.{name}": int(user) * TICK_SECONDS}
                seen[task.name][f"system.{name}"] = int(system) * TICK_SECONDS
                seen[task.name][f"queued.{name}"] = int((task / "schedstat").read_text().split()[1]) / 1e9
    sums: Sample = defaultdict(float)
    for thread in seen.values():
        for name, seconds in thread.items():
            sums[name] += seconds
    return sums


def of_metrics(page: str) -> Sample:
    return {name: float(value) for name, value in re.findall(rf"^tidewater_((?:{METRICS})\S*) (\S+)$", page, re.M)}


@contextlib.contextmanager
def sampling(path: Path, process: int | None = None, metrics: Callable[[], str] = str) -> Iterator[None]:
    """Writes a sample to `path` every half second, as a compressed line."""
    has_ended = threading.Event()

    def run() -> None:
        seen: dict[str, Sample] = {}
        with gzip.open(path, "wt") as file:
            while not has_ended.wait(PERIOD_SECONDS):
                sample = {"at": time.time()} | of_machine() | (of_threads(process, seen) if process else {})
                sample |= of_metrics(metrics())
                print(json.dumps({name: round(it, 2) for name, it in sample.items()}), file=file)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def read(path: Path) -> list[Sample]:
    """The whole samples in a file, which may have been cut short."""
    samples = []
    with gzip.open(path, "rt") as file, contextlib.suppress(EOFError):
        for line in file:
            samples.append(json.loads(line))
    return samples
