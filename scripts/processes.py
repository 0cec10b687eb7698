"""Starts processes on cores of their own, and reads what they have used. Linux only."""

import contextlib
import os
import re
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

FEEDER_CORES = 3


@dataclass
class Reading:
    """What all the nodes have used so far, and how many changes they have been sent."""

    changes: int
    seconds: float
    cpu_seconds: float
    written_bytes: int
    peak_bytes: int


def read(nodes: list[subprocess.Popen[str]], changes: int) -> Reading:
    def total(file: str, name: str) -> int:
        texts = (Path(f"/proc/{node.pid}/{file}").read_text() for node in nodes)
        return sum(int(number) for text in texts for number in re.findall(rf"^{name}:\s*(\d+)", text, re.M))

    stats = (Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in nodes)
    cpu = sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")
    return Reading(changes, time.monotonic(), cpu, total("io", "write_bytes"), total("status", "VmHWM") << 10)


@contextlib.contextmanager
def pinned(first_core: int, cores: int, words: list[object], log: Path) -> Iterator[subprocess.Popen[str]]:
    command = ["taskset", "-c", f"{first_core}-{first_core + cores - 1}", *map(str, words)]
    with log.open("a") as errors, subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors, text=True) as child:
        try:
            yield child
        finally:
            child.kill()
