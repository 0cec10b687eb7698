"""Reads that take several requests, or meet a fault, still give whole answers."""

import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

import pytest
from cluster import PROGRAM, Cluster, eventually
from tidewater import Client, Rejected

Start = Callable[..., Cluster]


def finish(client: Client, epochs: int = 1) -> int:
    first: int = client.status()["open_epoch"]
    for epoch in range(first, first + epochs):
        client.close(epoch)
        client.wait_for(epoch)
    return first


def test_a_paged_read_keeps_its_epoch_when_a_node_restarts(start_cluster: Start) -> None:
    cluster = start_cluster(keep="0s")
    client, restarted = Client(cluster.addresses[0]), Client(cluster.addresses[2])
    client.send([(0, it, 1) for it in range(1, 100)])
    path = f"/v1/rings/0/members?epoch={finish(client)}&limit=50"
    path += f"&after={client.get(path)['next']}"
    cluster.kill(2)
    cluster.start(2)
    restarted.status()
    eventually(lambda: finish(client) and all(node["workers"] for node in client.status()["nodes"]))
    finish(client, 80)
    assert restarted.get(path)["members"] == [str(it) for it in range(50, 100)]


def test_a_full_look_up_keeps_its_epoch_for_the_next(start_cluster: Start) -> None:
    client = start_cluster(nodes=1, keep="0s").client()
    client.send([(1, 2, 1)])
    client.lookup(range(10), finish(client))
    client.lookup(range(10_000), finish(client))
    finish(client, 80)
    assert client.ring(2, 1).id == 1
    with pytest.raises(Rejected, match="no longer"):
        client.ring(2, 0)


def test_old_alerts_are_kept_between_their_pages(start_cluster: Start) -> None:
    client = start_cluster(nodes=1, keep="0s").client()
    client.send([(1, True), (2, True)], input="flags")
    finish(client, 100)
    after = client.get("/v1/alerts/0?limit=1")["next"]
    finish(client, 300)
    assert [it["ring"] for it in client.get(f"/v1/alerts/0?after={after}")["rings"]] == ["2"]


def test_a_page_of_alerts_with_long_ids_has_a_bounded_size(start_cluster: Start) -> None:
    client = start_cluster(nodes=1, more_flags=["--ids", "text"]).client()
    client.send([(f"r{it % 80}", f"{it:0250}", 1) for it in range(80 * 999)])
    client.send([(f"r{it}", True) for it in range(80)], input="flags")
    assert client.get(f"/v1/alerts/{finish(client)}")["next"]
    alerts = next(client.alerts(0)).rings.to_pylist()
    assert [len(it["joined"]) for it in alerts] == [1000] * len({it["ring"] for it in alerts}) == [1000] * 80


def test_the_commands_read_the_ids_that_urls_drop(start_cluster: Start) -> None:
    cluster = start_cluster(nodes=1, more_flags=["--ids", "text"])
    client, to = cluster.client(), ["--to", cluster.addresses[0]]
    client.send([(".", "one", 1), ("..", "two", 1), ("-", "three", 1)], allow_ids=["-"])
    finish(client)
    for account, partner in (".", "one"), ("..", "two"):
        for command in "ring", "links", "evidence":
            assert partner in subprocess.check_output([PROGRAM, command, account, *to], text=True)
    with pytest.raises(Rejected, match="in place of the account"):
        client.get("/v1/accounts/one?id=two")


def test_a_node_does_not_time_the_epochs_that_it_slept_through(start_cluster: Start) -> None:
    cluster = start_cluster()
    client, sleeper = Client(cluster.addresses[0]), Client(cluster.addresses[2])
    sleeper.wait_for(finish(client))
    cluster.pause(2)
    finish(client, 10)
    time.sleep(1.5)
    cluster.processes[2].send_signal(signal.SIGCONT)
    sleeper.status()
    sleeper.wait_for(finish(client))
    assert [it["epoch"] for it in sleeper.get("/v1/timings") if 1 <= it["epoch"] <= 10] == []
    eventually(lambda: sleeper.wait_for(finish(client)).epoch in [it["epoch"] for it in sleeper.get("/v1/timings")])


@pytest.mark.parametrize("age", [1, 450])
def test_a_paged_read_keeps_its_epoch_when_all_nodes_restart(start_cluster: Start, age: int) -> None:
    cluster = start_cluster(nodes=1, keep="0s")
    client = cluster.client()
    client.send([(1, 2, 1)])
    path = f"/v1/rings/1/members?epoch={finish(client)}&limit=1"
    path += f"&after={client.get(path)['next']}"
    finish(client, age)
    cluster.kill(0)
    cluster.start(0)
    finish(client, 80)
    assert client.get(path)["members"] == ["2"]


# Every write to a file's given place takes 50 ms.
SLOW_WRITES = """
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int file, const void *bytes, size_t count, off_t at) {
    usleep(50000);
    return syscall(SYS_pwrite64, file, bytes, count, at);
}
"""


def test_a_paged_read_keeps_its_epoch_when_all_nodes_die_just_after_its_first_page(
    start_cluster: Start, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    library = tmp_path / "slow.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=SLOW_WRITES, text=True, check=True)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        cluster = start_cluster(nodes=1, keep="0s")
    client = cluster.client()
    client.send([(1, 2, 1)])
    path = f"/v1/rings/1/members?epoch={finish(client)}&limit=1"
    path += f"&after={client.get(path)['next']}"
    cluster.kill(0)
    cluster.start(0)
    finish(client, 80)
    assert client.get(path)["members"] == ["2"]


def test_a_giant_rings_alert_shows_whose_flag_was_cleared(start_cluster: Start) -> None:
    client = start_cluster(nodes=1).client()
    client.send([(0, it, 1) for it in range(1, 1200)])
    client.send([(it, True) for it in range(1200)], input="flags")
    finish(client)
    client.send([(1111, False)], input="flags")
    assert client.get(f"/v1/alerts/{finish(client)}")["rings"][0]["cleared"] == ["1111"]
    alerts = client.alerts(0)
    assert [next(alerts).rings["cleared"].to_pylist() for _ in range(2)] == [[[]], [[1111]]]
