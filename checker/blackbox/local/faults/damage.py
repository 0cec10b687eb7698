"""Disks that are harmed under a running node. It is paused just while we do it."""

import os
import re
import shutil
import time
from collections.abc import Callable
from math import inf
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from ...clients.session import PATIENCE, wait_until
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
    if not wait_until(lambda: all(map(scanned, nemesis.damaged)), _SCAN + PATIENCE):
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
    """Each node must stop by itself, and be mended by nothing more than starting it again.

    Only if the file was an outdated list of tables may it carry on. It must then have noticed and
    read its log back, and its next start must find that log sound.
    """
    cluster = nemesis.cluster
    nodes = nemesis.damaged = nemesis.minority()
    disks.back_up(nemesis, nodes)
    time.sleep(1)
    cluster.send(SIGSTOP, nodes)
    born = {node: _birth_of_log(cluster.data(node)) for node in nodes}
    harms = [_harm_log(nemesis, cluster.data(node)) for node in nodes]
    said_before = {node: cluster.output(node).stat().st_size for node in nodes}
    cluster.send(SIGCONT, nodes)
    carried_on = {}
    for node, (harm, was_outdated) in zip(nodes, harms):
        if cluster.await_exit(node) is None:
            if was_outdated:
                carried_on[node] = harm
            else:
                nemesis.complain(f"node {node} did not stop after {harm}")
        shutil.rmtree(f"{cluster.data(node)}.old", ignore_errors=True)
    cluster.start(nodes)
    if not carried_on:
        return
    nemesis.leave_unmended("  read back")
    if nemesis.await_repair():
        for node, harm in carried_on.items():
            said = cluster.output(node).read_bytes()[said_before[node] :]
            if b"reading it back" not in said:
                nemesis.complain(f"node {node} did not notice {harm}")
            if b"cannot read the log" in said or _birth_of_log(cluster.data(node)) != born[node]:
                nemesis.complain(f"node {node} carried on with a bad log after {harm}")


def _birth_of_log(folder: Path) -> int:
    return (folder / "tidewater-log/version").stat().st_mtime_ns


def _is_outdated_list(path: Path) -> bool:
    """The lists of tables are v0, v1 and so on, and only the latest is ever read."""
    lists = [other.name for other in path.parent.iterdir() if re.fullmatch(r"v\d+", other.name)]
    return path.name in lists and any(int(name[1:]) > int(path.name[1:]) for name in lists)


def _harm_log(nemesis: Nemesis, folder: Path) -> tuple[str, bool]:
    """Harms the whole folder or one file of the log. Says how, and whether that was outdated."""
    chance = nemesis.random
    if chance.random() < 0.3:
        files.restore(folder)
        return "its folder was replaced with an old copy", False
    if chance.random() < 0.2:
        shutil.rmtree(folder)
        return "its folder was deleted", False
    log = [path for path in files.under(folder / "tidewater-log") if files.used_length(path)]
    journals = [path for path in log if path.suffix == ".jnl"]
    harm, path = chance.choice(_HARMS), chance.choice(chance.choice([log, journals]))
    was_outdated = _is_outdated_list(path)
    harm(path, chance)
    return f"{harm.__name__} on {path.relative_to(folder)}", was_outdated
