"""Nodes that are added and removed."""

import shutil
import subprocess
import time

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


def outgrow_originals(nemesis: Nemesis) -> None:
    """The cluster grows until its initial nodes are a minority, and they then lose their disks."""
    cluster = nemesis.cluster
    count, first_configurations = len(cluster.nodes) + 1, cluster.configurations()
    try:
        guests = cluster.add_guests(count, lambda: _crash(nemesis))
    except subprocess.SubprocessError as error:
        return nemesis.complain(f"{error}; see operator.log")
    nemesis.leave_unmended("  every initial node wiped, and cut off")
    _tempt_to_found_again(nemesis, guests, first_configurations)


def _tempt_to_found_again(nemesis: Nemesis, guests: list[int], first: dict[int, str]) -> None:
    """All is as at their first start, and someone even runs `form` again."""
    cluster, originals = nemesis.cluster, nemesis.cluster.nodes
    cluster.kill(originals)
    cluster.network.cut(originals, guests)
    cluster.network.cut(guests, originals)
    nemesis.fault.cut_off = list(originals)
    latest = cluster.configurations()
    for node in originals:
        shutil.rmtree(cluster.data(node))
        cluster.configuration(node).write_text(first[node])
    cluster.start(originals)
    forming = cluster.begin_forming()
    time.sleep(2 * HOLD)
    forming.kill()
    forming.wait()
    for node in originals:
        cluster.configuration(node).write_text(latest[node])
    cluster.network.heal()
    cluster.restart(originals)
    nemesis.damaged = []


def _crash(nemesis: Nemesis) -> None:
    time.sleep(nemesis.random.uniform(0, 1.5))
    nemesis.cluster.restart(nemesis.minority())
