"""Disks that are harmed under a running node. It is paused just while we do it."""

import os
import shutil
import time
from collections.abc import Callable
from math import inf
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from ...clients.session import TIMEOUT, wait_until
from ...record import now
from . import disks, files
from .nemesis import Nemesis

_HARMS = [files.delete, files.cut_short, files.replace, files.flip_bits]
#: How long the documents give the scan to read every fragment.
_SCAN = 300


def damage_fragments(nemesis: Nemesis) -> None:
    harm = nemesis.random.choice(_HARMS)
    _harm_fragments(nemesis, lambda path: harm(path, nemesis.random))
    nemesis.fault.name += f", {harm.__name__}"
    _rely_on_the_repair(nemesis)


def rot(nemesis: Nemesis) -> None:
    """Bits flip, and each file keeps its inode, its length and its time of last change."""

    def quietly(path: Path) -> None:
        before = path.stat()
        files.flip_bits(path, nemesis.random)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def scanned(node: int) -> bool:
        return nemesis.metrics(node).get("scrub_age_seconds", inf) + 1 < now() - since

    _harm_fragments(nemesis, quietly)
    since = now()
    if not wait_until(lambda: all(map(scanned, nemesis.damaged)), _SCAN + TIMEOUT):
        nemesis.complain("the scan did not finish")
    _rely_on_the_repair(nemesis)


def _harm_fragments(nemesis: Nemesis, harm: Callable[[Path], None]) -> None:
    nodes = nemesis.damaged = nemesis.minority()
    nemesis.cluster.send(SIGSTOP, nodes)
    for folder in map(nemesis.cluster.data, nodes):
        for path in files.under(folder / "tidewater-fragments"):
            harm(path)
    nemesis.cluster.send(SIGCONT, nodes)


def _rely_on_the_repair(nemesis: Nemesis) -> None:
    """The moment that the damaged nodes say that they are whole, others lose their disks."""
    if nemesis.await_repair():
        cluster, wiped = nemesis.cluster, nemesis.undamaged_minority()
        nemesis.fault.name += f", wipe {sorted(wiped)}"
        cluster.kill(cluster.nodes)
        for node in wiped:
            shutil.rmtree(cluster.data(node))
        cluster.start(cluster.nodes)
        nemesis.damaged = wiped


def damage_log(nemesis: Nemesis) -> None:
    """Each node must stop by itself, and be mended by nothing more than starting it again."""
    cluster = nemesis.cluster
    nodes = nemesis.damaged = nemesis.minority()
    disks.back_up(nemesis, nodes)
    time.sleep(1)
    cluster.send(SIGSTOP, nodes)
    harms = [_harm_log(nemesis, cluster.data(node)) for node in nodes]
    cluster.send(SIGCONT, nodes)
    for node, harm in zip(nodes, harms):
        if cluster.await_exit(node) is None:
            nemesis.complain(f"node {node} did not stop after {harm}")
        shutil.rmtree(f"{cluster.data(node)}.old", ignore_errors=True)
    cluster.start(nodes)


def _harm_log(nemesis: Nemesis, folder: Path) -> str:
    """Harms the whole folder or the log's file, and says how."""
    chance = nemesis.random
    if chance.random() < 0.3:
        files.restore(folder)
        return "its folder was replaced with an old copy"
    if chance.random() < 0.2:
        shutil.rmtree(folder)
        return "its folder was deleted"
    harm = chance.choice(_HARMS)
    harm(folder / "tidewater-log/log", chance)
    return f"{harm.__name__} on its log"
