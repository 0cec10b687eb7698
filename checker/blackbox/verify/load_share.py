"""The background load's share of each epoch, worked out again from its seed.

Its graph is too large for Python, so `tidewater check` judges what is left of each digest once we
have taken away our own share. That is a single-process union-find, and talks to no cluster.
"""

import json
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from ..record import Load

#: A long run at a large scale is many gigabytes of CSV, so we count it in parts, all at once.
_PARTS = 8


def check_digests(program: Path, load: Load, digests: list[int]) -> str | None:
    """What is wrong with these digests of the load alone, from epoch 0 on, if anything."""
    untimed = dict.fromkeys(
        ["latency_ms", "acknowledged_ms", "closed_ms", "changes", "iterations"], 0
    )
    lines = [load.header | {"last_epoch": len(digests) - 1}]
    lines += [
        untimed | {"epoch": e, "digest": f"{digest:016x}"} for e, digest in enumerate(digests)
    ]
    with tempfile.NamedTemporaryFile("w") as file:
        file.writelines(json.dumps(line) + "\n" for line in lines)
        file.flush()
        done = subprocess.run(
            [program, "check", file.name, "--json"], capture_output=True, text=True
        )
    if done.returncode != 0:
        return done.stderr.strip() or f"`tidewater check` exited with {done.returncode}"
    summary = json.loads(done.stdout.splitlines()[-1])
    whole = summary["checked"] >= len(digests) - 1 and summary["wrong"] == 0
    return None if whole else f"`tidewater check` left epochs out: {summary}"


def rows_by_epoch(program: Path, load: Load, epochs: int) -> list[int]:
    command = [str(program), "generate", *load.flags, "--epochs", str(epochs - 1)]
    commands = [[*command, "--part", f"{part}/{_PARTS}"] for part in range(_PARTS)]
    with ProcessPoolExecutor(_PARTS, get_context("spawn")) as pool:
        shares = pool.map(_count_rows, commands, [epochs] * _PARTS)
        return [sum(counts) for counts in zip(*shares)]


def _count_rows(command: list[str], epochs: int) -> list[int]:
    counts = [0] * epochs
    with subprocess.Popen(command, stdout=subprocess.PIPE) as generator:
        assert generator.stdout
        generator.stdout.readline()
        while piece := generator.stdout.read(1 << 20):
            lines = b"\n" + (piece + generator.stdout.readline()).rstrip()
            first, last = (int(lines[at : lines.index(b",", at)]) for at in (0, lines.rfind(b"\n")))
            for epoch in range(first, last + 1):
                counts[epoch] += lines.count(b"\n%d," % epoch)
    counts[-1] -= 1  # The last row only marks the end, and is never sent.
    return counts
