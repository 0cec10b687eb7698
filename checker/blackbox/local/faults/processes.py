"""Nodes that are killed, stopped, paused or starved, with their disks left as they are."""

import time
from signal import SIGCONT, SIGSTOP, SIGTERM

from ...clients.session import wait_until
from ...record import now
from .nemesis import HOLD, Nemesis


def kill_one(nemesis: Nemesis) -> None:
    nemesis.cluster.restart(nemesis.victims(1), nemesis.random.choice([0, HOLD]))


def kill_all(nemesis: Nemesis) -> None:
    nemesis.cluster.restart(nemesis.cluster.nodes, 0.5)


def kill_during_recovery(nemesis: Nemesis) -> None:
    kill_all(nemesis)
    for _ in range(3):
        time.sleep(nemesis.random.uniform(0.2, 2))
        nemesis.cluster.restart(nemesis.random.sample(nemesis.cluster.nodes, 2))


def lose_one(nemesis: Nemesis) -> None:
    _leave_down(nemesis, nemesis.victims(1))


def outage(nemesis: Nemesis) -> None:
    """With replicas, this makes them give way to a single one, and then split again."""
    _leave_down(nemesis, nemesis.minority())


def _leave_down(nemesis: Nemesis, nodes: list[int]) -> None:
    nemesis.cluster.kill(nodes)
    nemesis.leave_unmended("  back again")
    nemesis.cluster.start(nodes)


def flap(nemesis: Nemesis) -> None:
    nodes = nemesis.victims(1)
    for _ in range(5):
        time.sleep(nemesis.random.uniform(0.5, 4))
        nemesis.cluster.restart(nodes, nemesis.random.choice([0, 1]))


def rolling_restart(nemesis: Nemesis) -> None:
    """As docs/upgrades.md has it."""
    for node in nemesis.cluster.nodes:
        nemesis.cluster.send(SIGTERM, [node])
        if (code := nemesis.cluster.await_exit(node)) != 0:
            nemesis.complain(f"node {node} answered SIGTERM with the exit code {code}")
        nemesis.cluster.start([node])
        if not wait_until(lambda: nemesis.metrics(node).get("ready")):
            return nemesis.complain(f"node {node} was not ready after a minute")


def pause(nemesis: Nemesis) -> None:
    nodes = nemesis.victims(nemesis.random.randint(1, len(nemesis.cluster.nodes) - 1))
    nemesis.cluster.send(SIGSTOP, nodes)
    time.sleep(HOLD)
    nemesis.cluster.send(SIGCONT, nodes)


def long_pause(nemesis: Nemesis) -> None:
    """The rest go on without them, so they have much to catch up with, under load."""
    nodes = nemesis.minority()
    nemesis.cluster.send(SIGSTOP, nodes)
    nemesis.leave_unmended("  resumed")
    time.sleep(3 * HOLD)
    nemesis.cluster.send(SIGCONT, nodes)
    nemesis.watch_until_on_time()


def starve(nemesis: Nemesis) -> None:
    """Amid a recovery, every node runs for a third of the time, in fits, as when overloaded."""
    cluster = nemesis.cluster
    cluster.restart(nemesis.victims(1))
    until = now() + 4 * HOLD
    while now() < until:
        stalled = [node for node in cluster.nodes if nemesis.random.random() < 2 / 3]
        cluster.send(SIGSTOP, stalled)
        time.sleep(nemesis.random.uniform(0.1, 1.5))
        cluster.send(SIGCONT, stalled)
