"""Disks that fill up, and disks that come back empty, old or corrupt after a restart."""

import shutil
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from ...record import now
from . import files
from .nemesis import HOLD, Nemesis


def fill(nemesis: Nemesis) -> None:
    """Another program takes every byte, and goes on taking any that a node lets go of."""
    nodes = nemesis.victims(nemesis.random.randint(1, len(nemesis.cluster.nodes)))
    fillers = [nemesis.cluster.data(node).with_name("filler") for node in nodes]
    until = now() + HOLD
    while now() < until:
        for filler in fillers:
            with suppress(OSError), filler.open("ab", buffering=0) as file:
                while True:
                    file.write(bytes(4096))
        time.sleep(0.05)
    for filler in fillers:
        filler.unlink()


def wipe(nemesis: Nemesis) -> None:
    _harm(nemesis, nemesis.minority(), shutil.rmtree)


def corrupt(nemesis: Nemesis) -> None:
    def flip_in_half_of_the_files(folder: Path) -> None:
        for path in files.under(folder):
            if files.used_length(path) and nemesis.random.random() < 0.5:
                files.flip_bits(path, nemesis.random)

    _harm(nemesis, nemesis.minority(), flip_in_half_of_the_files)


def roll_back(nemesis: Nemesis) -> None:
    nodes = nemesis.minority()
    back_up(nemesis, nodes)
    time.sleep(3)
    _harm(nemesis, nodes, files.restore)


def roll_back_barely_seen(nemesis: Nemesis) -> None:
    """A bare majority commits. Then as many of it as may fail forget that, or go down.

    Those who forgot and those who never knew make a majority. Only the up-to-date nodes left,
    just one if the nodes are odd in number, can keep them from making up another history.
    """
    cluster, chance = nemesis.cluster, nemesis.random
    ignorant = nemesis.minority()
    knowing = nemesis.others(ignorant)
    failed = chance.sample(knowing, len(ignorant))
    forgetful = failed[: chance.randint(1, len(failed))]
    cluster.network.cut(ignorant, knowing)
    cluster.network.cut(knowing, ignorant)
    time.sleep(chance.choice([0, HOLD]))
    back_up(nemesis, forgetful)
    time.sleep(chance.choice([0.1, 1, HOLD]))
    stopped = ignorant + chance.choice([failed, knowing])
    cluster.kill(stopped)
    torn = chance.random() < 0.3
    for folder in map(cluster.data, forgetful):
        _tear_log(folder, chance.choice([1, 100, 10_000])) if torn else files.restore_in_place(folder)
    down = failed[len(forgetful) :]
    nemesis.fault.name += f", {'torn' if torn else 'old'} {forgetful}, down {down}"
    nemesis.damaged = forgetful
    cluster.network.heal()
    cluster.start(node for node in stopped if node not in down)
    nemesis.leave_unmended("  back again")
    cluster.start(down)


def _tear_log(folder: Path, count: int) -> None:
    shutil.rmtree(f"{folder}.old")
    files.zero_the_end(folder / "tidewater-log/log", count)


def back_up(nemesis: Nemesis, nodes: list[int]) -> None:
    nemesis.cluster.send(SIGSTOP, nodes)
    for node in nodes:
        files.back_up(nemesis.cluster.data(node))
    nemesis.cluster.send(SIGCONT, nodes)


def _harm(nemesis: Nemesis, nodes: list[int], harm: Callable[[Path], None]) -> None:
    """Half of the time all nodes restart, so that none remembers what the disks forgot."""
    cluster = nemesis.cluster
    stopped = nemesis.random.choice([nodes, cluster.nodes])
    nemesis.fault.name += "" if stopped is nodes else ", all restarted"
    cluster.kill(stopped)
    for node in nodes:
        harm(cluster.data(node))
    cluster.start(stopped)
    nemesis.damaged = nodes
