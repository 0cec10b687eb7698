"""On a timer, a row that is sent after another was acknowledged wins over it."""

import random
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow
import pytest
import tidewater
import urllib3
from backup_sites import Site
from cluster import PROGRAM

Sites = Callable[..., Site]
Step = tuple[str, tuple[Any, ...]]
YEAR_2100 = "2100-01-01T00:00:00Z"


def rows(client: tidewater.Client, output: str) -> set[tuple[Any, ...]]:
    """An export that covers all that has been acknowledged."""
    epoch = client.wait_for(client.status()["open_epoch"]).epoch
    return {tuple(it.values()) for it in client.export(output, epoch).to_pylist()}


def accounts(client: tidewater.Client, output: str) -> set[int]:
    return {it[0] for it in rows(client, output)}


def in_force(client: tidewater.Client) -> dict[str, set[int]]:
    linked = accounts(client, "links") | accounts(client, "sightings")
    return {"links": linked, "flags": accounts(client, "flags"), "ignored": accounts(client, "ignored")}


def history(account: int, count: int) -> list[Step]:
    """Seeded rows that contradict each other, about an account and the next."""
    pick = random.Random(account).choice
    pair = (account, account + 1)
    steps: list[Step] = [("links", (*pair, 1)), ("sightings", (*pair, YEAR_2100)), ("unlinks", pair), ("unlinks", pair)]
    steps += [(input, (account, value)) for input in ("flags", "ignored") for value in (True, False)]
    return [pick(steps) for _ in range(count)]


def last_rows_of(steps: list[Step]) -> dict[str, set[int]]:
    expected: dict[str, set[int]] = {"links": set(), "flags": set(), "ignored": set()}
    for input, row in steps:
        marked = expected.get(input, expected["links"])
        (marked.discard if input == "unlinks" or row[1] is False else marked.add)(row[0])
    return expected


@contextmanager
def steady_links(site: Site) -> Iterator[None]:
    """Puts a link in every epoch, within milliseconds of its opening."""
    stop = threading.Event()

    def send() -> None:
        client = site.client()
        while not stop.wait(0.002):
            client.send([(10**9, 10**9 + 1, 1)])

    with ThreadPoolExecutor(1) as pool:
        sending = pool.submit(send)
        try:
            yield
        finally:
            stop.set()
        sending.result()


def put(site: Site, node: int, path: str, body: str, **headers: str) -> urllib3.BaseHTTPResponse:
    url = f"http://{site.addresses[node]}/v1/inputs/{path}"
    return urllib3.request("PUT", url, body=body, headers={"content-type": "text/csv"} | headers, timeout=30)


def test_the_later_row_wins_through_any_node_and_in_both_directions(sites: Sites) -> None:
    site = sites(epoch_every=None)
    clients = [tidewater.Client([it]) for it in site.addresses]

    def contradict(account: int) -> None:
        """Accounts that are a multiple of four end as they began."""
        pair, turns = (account, account + 1), [True, False, True][: 2 + (account % 4 == 0)]
        for turn, value in enumerate(turns):
            client = clients[(account + turn) % 3]
            if account < 20:
                client.send([(*pair, 1) if value else pair], input="links" if value else "unlinks")
            elif account < 40:
                client.send([(*pair, YEAR_2100) if value else pair], input="sightings" if value else "unlinks")
            else:
                client.send([(account, value)], input="flags" if account < 60 else "ignored")

    with ThreadPoolExecutor(40) as pool:
        list(pool.map(contradict, range(0, 80, 2)))
    expected = {"links": set(range(0, 40, 4)), "flags": set(range(40, 60, 4)), "ignored": set(range(60, 80, 4))}
    assert in_force(clients[0]) == expected

    for turn, limit in enumerate([5, 9, 3, 0]):
        clients[turn % 3].send([("*", 100)], input="hub_limits")
        clients[(turn + 1) % 3].send([("*", limit)], input="hub_limits")
        assert rows(clients[0], "hub_limits") == ({("*", limit)} if limit else set())


def test_the_later_row_wins_while_leaders_are_killed_and_paused(sites: Sites) -> None:
    site = sites(epoch_every="200ms")
    histories = [history(account, 40) for account in range(0, 32, 2)]

    def send(steps: list[Step]) -> None:
        clients = [tidewater.Client(site.addresses[it:] + site.addresses[:it]) for it in range(3)]
        for turn, (input, row) in enumerate(steps):
            epoch = clients[turn % 3].send([row], input=input)
            acknowledged.append((epoch, (input, row)))

    acknowledged: list[tuple[int, Step]] = []
    with ThreadPoolExecutor(len(histories)) as pool:
        sending, faults = [pool.submit(send, it) for it in histories], 0
        while not all(it.done() for it in sending):
            time.sleep(1)
            if (leader := site.status()["leader"]) is not None:
                if faults % 2:
                    site.pause(leader)
                    time.sleep(2)
                site.kill(leader)
                site.start(leader)
                faults += 1
        for it in sending:
            it.result()
    assert faults >= 2
    client = site.client()
    assert in_force(client) == last_rows_of([step for steps in histories for step in steps])
    # Every epoch on the way is right too, not only the last.
    for epoch in sorted({it for it, _ in acknowledged}):
        found = {it: set(client.export(it, epoch)["account"].to_pylist()) for it in ("flags", "ignored")}
        pairs = client.export("links", epoch).to_pylist() + client.export("sightings", epoch).to_pylist()
        found["links"] = {it["from"] for it in pairs}
        assert found == last_rows_of([step for at, step in acknowledged if at <= epoch]), epoch


def test_rows_that_are_resent_in_their_order_after_a_restore_give_the_same_answer(sites: Sites, folder: Path) -> None:
    old = sites(nodes=1, epoch_every="200ms")
    old.client().wait_for(0)
    old.back_up(folder.as_uri())
    steps = [step for account in range(0, 12, 2) for step in history(account, 8)]
    new = sites("--keep", "1h", nodes=3, epoch_every="200ms", empty=True)
    assert new.begin_restore(folder.as_uri()).wait() == 0
    for site in old, new.trust_order():
        client = site.client()
        for sequence, (input, row) in enumerate(steps):
            client.send([row], input=input, batch_id=("desk", sequence))
        assert in_force(client) == last_rows_of(steps)


def test_a_slow_timer_is_not_waited_for_and_only_a_conflict_closes_its_epoch(sites: Sites) -> None:
    client = sites(nodes=1, epoch_every="1h").client()
    epochs = [client.send([(it, it + 1)], input="unlinks") for it in range(20)]
    epochs += [client.send([(it, False)], input="flags") for it in range(20)]
    epochs += [client.send([("*", it)], input="hub_limits") for it in range(5, 10)]
    epochs += [client.send([(1, 2, 1)]), client.send([(1, True)], input="flags")]
    epochs += [client.send([(1, False)], input="ignored"), client.send([(7, 8)], input="unlinks", epoch=0)]
    assert set(epochs) == {0}
    assert client.send([(1, 2)], input="unlinks") == 1
    assert client.send([(1, False)], input="flags") == 1
    assert client.send([(1, 2)], input="unlinks", batch_id=("desk", 0)) == 1
    client.send([(1, 2, 1)])
    assert client.send([(1, 2)], input="unlinks", batch_id=("desk", 0)) == 1, "a repeat is not held"
    assert client.status()["open_epoch"] == 1


def test_manual_epochs_hold_nothing(sites: Sites) -> None:
    client = sites(nodes=1).client()
    assert [client.send([(1, 2, 1)]), client.send([(1, 2)], input="unlinks")] == [0, 0]


def test_a_batch_that_cannot_follow_its_rival_is_refused(sites: Sites) -> None:
    site = sites(epoch_every="1h")
    site.client().send([(1, 2, 1)])
    assert put(site, 0, "unlinks/batches/desk/0", "from,to\n1,2\n", **{"tidewater-begun": "soon"}).status == 400
    site.pause(1)
    site.pause(2)
    reply = put(site, 0, "unlinks/batches/desk/0", "from,to\n1,2\n")
    assert (reply.status, reply.json()["outcome"]) == (503, "refused")


@pytest.mark.parametrize("way", ["load", "table", "window"])
def test_many_unlinks_beside_steady_links_wait_for_few_closes(sites: Sites, tmp_path: Path, way: str) -> None:
    site = sites(nodes=1, epoch_every="1h")
    client, count = site.client(), 2_200_000
    client.send([(0, 1, 1), (count - 1, count, 1)])
    table = pyarrow.table({"from": range(count), "to": range(1, count + 1)})
    with steady_links(site):
        if way == "load":
            (tmp_path / "u.csv").write_text("from,to\n" + "".join(f"{it},{it + 1}\n" for it in range(count)))
            words = ["load", tmp_path / "u.csv", "--input", "unlinks", "--epoch-rows", "10000000"]
            with subprocess.Popen([PROGRAM, *words, "--to", site.addresses[0]], stdout=subprocess.PIPE) as load:
                assert load.stdout and b"rows are saved" in load.stdout.readline()
                # It would now wait for the timer.
                load.kill()
        elif way == "table":
            client.send(table, input="unlinks")
        else:
            with ThreadPoolExecutor(32) as pool:
                pairs = [(it, it + 1) for it in (*range(31), count - 1)]
                list(pool.map(lambda it: client.send([it], input="unlinks"), pairs))
    # Each is over 30 batches.
    assert (last := client.status()["open_epoch"]) == 1
    client.close(last)
    assert [it["from"] for it in client.export("links", client.wait_for(last).epoch).to_pylist()] == [10**9]


@pytest.mark.parametrize("closes_between", [True, False])
def test_with_manual_epochs_resent_rows_have_the_order_of_the_epochs_that_they_join(
    sites: Sites, folder: Path, closes_between: bool
) -> None:
    [first] = (old := sites(nodes=1)).pass_epochs(1)
    old.back_up(folder.as_uri())
    client = sites(nodes=1, empty=True).restore(folder.as_uri(), first).trust_order().client()
    client.send([(7, True)], input="flags", batch_id=("desk", 0))
    if closes_between:
        client.close(1)
    client.close(last := client.send([(7, False)], input="flags", batch_id=("desk", 1)))
    assert client.ring(7, client.wait_for(last).epoch).flagged == (0 if closes_between else 1)
