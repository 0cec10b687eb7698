"""Whole zones that fail, and changes to the number of replicas. These need `--zones`."""

import subprocess
import time
from signal import SIGCONT, SIGSTOP

from .nemesis import HOLD, Nemesis


def pause_zone(nemesis: Nemesis) -> None:
    nodes = _a_zone(nemesis)
    nemesis.cluster.send(SIGSTOP, nodes)
    time.sleep(HOLD)
    nemesis.cluster.send(SIGCONT, nodes)


def partition_zone(nemesis: Nemesis) -> None:
    nodes = nemesis.fault.cut_off = _a_zone(nemesis)
    nemesis.cluster.network.cut(nodes, nemesis.others(nodes))
    nemesis.cluster.network.cut(nemesis.others(nodes), nodes)
    time.sleep(HOLD)
    nemesis.cluster.network.heal()


def lose_zone(nemesis: Nemesis) -> None:
    """It stays down until the rest have recovered without it."""
    nodes = _a_zone(nemesis)
    nemesis.cluster.kill(nodes)
    nemesis.leave_unmended("  back again")
    nemesis.cluster.start(nodes)


def change_replicas(nemesis: Nemesis) -> None:
    """A zone crashes at about the time when the workers move."""
    cluster = nemesis.cluster
    try:
        cluster.set_replicas(nemesis.random.randint(1, min(4, len(cluster.nodes))))
    except subprocess.SubprocessError as error:
        return nemesis.complain(f"{error}; see operator.log")
    time.sleep(nemesis.random.uniform(1, HOLD))
    cluster.restart(_a_zone(nemesis))


def _a_zone(nemesis: Nemesis) -> list[int]:
    """Half of the time it is the leader's."""
    cluster, (first,) = nemesis.cluster, nemesis.victims(1)
    nemesis.fault.name += " and its zone"
    return [node for node in cluster.nodes if node % cluster.zones == first % cluster.zones]
