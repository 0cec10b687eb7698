"""Small look-ups that arrive together share a read. Each must still get its own answer, and a fresh one."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import urllib3
from test_python_reads import announce

CHAINS, EPOCHS, READERS = 20, 12, 12
# These have one hash, and only the first is ever linked.
TWINS = [":c990f7f79cb4c22", ":c2b96592581a7c0"]


def size_of(account: str, epoch: int) -> int:
    """Epoch `e` gives each chain its account `e + 1`."""
    if account in TWINS:
        return 2 - TWINS.index(account)
    return epoch + 2 if int(account.partition("-")[2]) <= epoch + 1 else 1


def test_each_of_many_readers_gets_its_own_accounts_as_of_an_epoch_that_is_no_older_than_any_told(start_cluster):
    cluster = start_cluster(more_flags=["--ids", "text"])
    client, pool, told = cluster.client(), urllib3.PoolManager(maxsize=READERS), [0]
    ids = [f"{chain}-{place}" for chain in range(CHAINS) for place in range(EPOCHS)] + TWINS * 20

    def links(epoch: int) -> list[tuple[str, str, int]]:
        return [(f"{chain}-{epoch}", f"{chain}-{epoch + 1}", 1) for chain in range(CHAINS)]

    def read(seed: int) -> None:
        draw = random.Random(seed)
        for _ in range(20):
            asked, least = draw.choices(ids, k=draw.randint(0, 6)), max(told)
            url = f"http://{draw.choice(cluster.addresses)}/v1/lookup"
            retries = urllib3.Retry(30, status_forcelist=[503], allowed_methods=None)
            if draw.random() < 0.2:
                assert pool.request("POST", url, json={"accounts": [*asked, ""]}).status == 400
            reply = json.loads(pool.request("POST", url, json={"accounts": asked}, retries=retries).data)
            assert reply["epoch"] >= least
            told.append(reply["epoch"])
            found = [(it["account"], it["size"]) for it in reply["accounts"]]
            assert found == [(it, size_of(it, reply["epoch"])) for it in asked]
            assert all(it["ring"] == it["account"] for it in reply["accounts"] if it["size"] == 1)

    announce(client, 0, [*links(0), (TWINS[0], "other", 1)])
    with ThreadPoolExecutor(READERS) as readers:
        for epoch in range(1, EPOCHS):
            reads = [readers.submit(read, READERS * epoch + it) for it in range(READERS)]
            announce(client, epoch, links(epoch))
            told.append(epoch)
            for it in reads:
                it.result()
