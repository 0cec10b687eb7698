"""A machine that is put back to an earlier moment, with its memory and its disk."""

import time

from ..machines import Machines
from ..proxy import Proxy
from .nemesis import HOLD, Nemesis


def resume_snapshot(nemesis: Nemesis) -> None:
    """It must stop by itself, and need only a restart. No other node may stop.

    Half of the time it can at first reach just one node, which was cut off for all the forgotten
    time and so cannot tell. That makes two failures, so it takes five nodes.
    """
    cluster, chance, network = nemesis.cluster, nemesis.random, nemesis.cluster.network
    if not isinstance(cluster, Machines) or not isinstance(network, Proxy):
        raise SystemExit("error: the fault resume-snapshot needs --kernel")
    [victim] = nemesis.damaged = nemesis.victims(1, leader=0.8)
    ignorant = chance.sample(nemesis.others([victim]), chance.randrange(2))
    knowing = nemesis.others([victim, *ignorant])
    nemesis.fault.name += f", ignorant {ignorant}"
    _part(network, ignorant, [victim, *knowing])
    time.sleep(chance.choice([0, HOLD]))
    cluster.tell(victim, "savevm earlier")
    time.sleep(chance.choice([1, HOLD]))
    cluster.tell(victim, "stop")
    cluster.tell(victim, "loadvm earlier")
    if ignorant:
        _part(network, [victim], knowing)
        network.mend(victim, ignorant[0])
    cluster.tell(victim, "cont")
    time.sleep(HOLD if ignorant else 0)
    network.heal()
    nemesis.leave_unmended("  started again")
    if cluster.await_exit(victim) is None:
        nemesis.complain(f"node {victim} was resumed from a snapshot, and did not stop")
    cluster.start([victim])


def _part(network: Proxy, some: list[int], others: list[int]) -> None:
    network.cut(some, others)
    network.cut(others, some)
