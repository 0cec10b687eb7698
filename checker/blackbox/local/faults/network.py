"""Partitions."""

import time

from .nemesis import HOLD, Nemesis

#: Senders, and the receivers who no longer hear them.
Direction = tuple[list[int], list[int]]


def partition(nemesis: Nemesis) -> None:
    _cut_for_a_while(nemesis, _both_ways(nemesis))


def partition_one_way(nemesis: Nemesis) -> None:
    _cut_for_a_while(nemesis, [nemesis.random.choice(_both_ways(nemesis))])


def partition_partly(nemesis: Nemesis) -> None:
    """Two nodes lose each other, while everyone else hears both."""
    a, b = nemesis.victims(2)
    _cut_for_a_while(nemesis, [([a], [b]), ([b], [a])])


def partition_left(nemesis: Nemesis) -> None:
    """Random links of a minority are cut, each one way, until the cluster has worked round them."""
    for node in nemesis.minority():
        others = nemesis.others([node])
        for other in nemesis.random.sample(others, nemesis.random.randint(1, len(others))):
            sender, receiver = nemesis.random.sample([node, other], 2)
            nemesis.cluster.network.cut([sender], [receiver])
    nemesis.leave_unmended("  healed")
    nemesis.cluster.network.heal()


def _both_ways(nemesis: Nemesis) -> list[Direction]:
    nodes = nemesis.fault.cut_off = nemesis.minority()
    return [(nodes, nemesis.others(nodes)), (nemesis.others(nodes), nodes)]


def _cut_for_a_while(nemesis: Nemesis, directions: list[Direction]) -> None:
    for senders, receivers in directions:
        nemesis.cluster.network.cut(senders, receivers)
    time.sleep(HOLD)
    nemesis.cluster.network.heal()
