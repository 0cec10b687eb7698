"""Today's `hops` and `cycles` take over the data folders of the released ones. In 0.2 they had no collections."""

import re
import subprocess
from collections import Counter
from pathlib import Path

import pytest
import tidewater
from cluster import PROGRAM, free_ports
from make_released_examples import ACCOUNTS, EPOCHS, batches, finish_epoch, request, start


def present(job, name, last):
    sums = Counter()
    for *row, delta in (row for epoch in range(last + 1) for row in batches(job, epoch)[name]):
        sums[tuple(row)] += delta
    return set(+sums)


def distances(payments, roots):
    found, edge, hops = {}, set(roots), 0
    while edge:
        found |= dict.fromkeys(edge, hops)
        edge, hops = {payee for payer, payee in payments if payer in edge} - set(found), hops + 1
    return found


def expected(job, epoch):
    payments = present(job, "payments", epoch)
    if job == "hops":
        flagged = [account for (account,) in present(job, "flags", epoch)]
        return {row for row in distances(payments, flagged).items() if row[1] <= 10}
    reach = [distances(payments, [account]) for account in range(ACCOUNTS)]
    cycles = [[other for other in reach[account] if account in reach[other]] for account in range(ACCOUNTS)]
    return {(account, min(cycle)) for account, cycle in enumerate(cycles) if len(cycle) > 1}


def check_feed(job, epoch, feed):
    before, after = expected(job, epoch - 1), expected(job, epoch)
    changes = [(*row, 1) for row in after - before] + [(*row, -1) for row in before - after]
    assert after and sorted(tuple(map(int, line.split(","))) for line in feed.splitlines()[1:]) == sorted(changes)


def rows(table):
    return {tuple(row.values()) for row in table.to_pylist()}


@pytest.mark.parametrize("job", ["hops", "cycles"])
@pytest.mark.parametrize("release", ["format-15", "format-16", "format-17", "format-18", "format-19"])
def test_an_example_goes_on_from_the_folder_of_its_release(tmp_path, job, release):
    archive = Path(__file__).parent / "releases" / f"{release}-examples.tar.xz"
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    folder, port = tmp_path / job, free_ports(2)
    subprocess.run([Path(PROGRAM).parent / "examples" / "pass_off", folder / "data"], check=True)
    settings, ports = folder / "cluster.toml", iter([port, port + 1])
    settings.write_text(re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda _: str(next(ports)), settings.read_text()))
    client, epoch = tidewater.Client([f"127.0.0.1:{port}"]), EPOCHS
    for flags in (["--upgrade", "--same-logic"], []):
        with start(job, folder, *flags) as node:
            try:
                # The second start is from a checkpoint that has the new state, and none of the old.
                first = epoch
                while epoch < first + 5 or client.status()["checkpoint"]["epoch"] < EPOCHS:
                    check_feed(job, epoch, finish_epoch(port, job, epoch))
                    epoch += 1
                for old in range(EPOCHS - 50, EPOCHS):
                    check_feed(job, old, request(port, "GET", f"outputs/{job}/changes/{old}"))
                right = expected(job, epoch - 1)
                assert rows(client.export(job)) == right
                assert rows(client.export(job, key=min(right)[0])) == {min(right)}
            finally:
                node.kill()
