"""Nodes that are added and removed."""

import shutil
import subprocess
import time
from contextlib import suppress

from .nemesis import HOLD, Nemesis


def resize(nemesis: Nemesis) -> None:
    """Two nodes join while others crash. Then both are removed, one of them dead."""
    cluster = nemesis.cluster
    try:
        guests = cluster.add_guests(2, meanwhile=lambda: _crash(nemesis))
        time.sleep(1)
        cluster.kill(guests[:1])
        cluster.remove(guests)
    except subprocess.SubprocessError as error:
        nemesis.complain(f"{error}; see operator.log")


def outgrow_founders(nemesis: Nemesis) -> None:
    """Growth that leaves the founders a minority must be refused, unless it retires one of them."""
    cluster = nemesis.cluster
    count, first_configurations = len(cluster.nodes) + 1, cluster.configurations()
    with suppress(subprocess.CalledProcessError):
        cluster.add_guests(count, meanwhile=lambda: None)
        return nemesis.complain("the founders were allowed to become a minority")
    nemesis.fault.lost = [retired] = nemesis.victims(1)
    try:
        guests = cluster.add_guests(count, lambda: _crash(nemesis, retired), [retired])
    except subprocess.SubprocessError as error:
        return nemesis.complain(f"{error}; see operator.log")
    if cluster.await_exit(retired) is None:
        nemesis.complain(f"node {retired} was removed, and did not stop")
    cluster.nodes.remove(retired)
    nemesis.leave_unmended("  the other founders wiped, and cut off")
    _tempt_to_found_again(nemesis, guests, first_configurations)


def _tempt_to_found_again(nemesis: Nemesis, guests: list[int], first: dict[int, str]) -> None:
    """All is as at their first start, but that one founder is missing."""
    cluster, founders = nemesis.cluster, nemesis.cluster.nodes
    cluster.kill(founders)
    cluster.network.cut(founders, guests)
    cluster.network.cut(guests, founders)
    nemesis.fault.cut_off = list(founders)
    latest = cluster.configurations()
    for node in founders:
        shutil.rmtree(cluster.data(node))
        cluster.configuration(node).write_text(first[node])
    cluster.start(founders)
    time.sleep(2 * HOLD)
    for node in founders:
        cluster.configuration(node).write_text(latest[node])
    cluster.network.heal()
    cluster.restart(founders)
    nemesis.damaged = []


def _crash(nemesis: Nemesis, *spared: int) -> None:
    time.sleep(nemesis.random.uniform(0, 1.5))
    nemesis.cluster.restart([node for node in nemesis.minority() if node not in spared])
