"""Look-ups as if some links existed, on real nodes."""

import json
import random
import subprocess

import pytest
import tidewater
from cluster import PROGRAM
from test_python_reads import announce, rows

KINDS = ["customer", "card", "device"]


def test_the_answer_is_what_the_next_epoch_says_once_the_links_are_sent(start_cluster):
    client = start_cluster(more_flags=["--ids", "text", "--kinds", ",".join(KINDS)]).client()
    draw = random.Random(1)
    ids = [f"{draw.choice(KINDS)}:{number}" for number in range(150)]
    client.send([("device", 3), ("card", 4)], input="hub_limits")
    client.send([(it, True) for it in ids[:5]], input="ignored")
    client.send([(it, True) for it in ids[3:20]], input="flags")
    announce(client, 0, [(*draw.sample(ids[:100], 2), 1) for _ in range(90)])
    tipped = 0
    for epoch in range(1, 25):
        links, before = [tuple(draw.choices(ids, k=2)) for _ in range(draw.randint(1, 6))], client.lookup(ids)
        guess = client.lookup(ids, assuming=links)
        assert guess.schema.metadata == before.schema.metadata | {b"hypothetical": b"true"}
        assert client.lookup(ids).equals(before, check_metadata=True), "nothing is stored"
        announce(client, epoch, [(*link, 1) for link in links])
        assert rows(guess) == rows(client.lookup(ids)) == rows(client.lookup(ids, epoch - 1, assuming=links))
        tipped += before["muted"] != guess["muted"]
    assert tipped > 2 and set(guess["muted"].to_pylist()) == {None, "ignored", "over_limit"}
    assert client.ring(ids[0]).muted == "ignored"


def test_new_ids_with_one_hash_stay_apart_and_a_bad_link_is_named(start_cluster):
    cluster = start_cluster(more_flags=["--ids", "text"])
    client, twins = cluster.client(), [":c990f7f79cb4c22", ":c2b96592581a7c0"]
    announce(client, 0, [("a", "b", 1)])
    assert client.lookup(twins, assuming=[(twins[1], "a")])["size"].to_pylist() == [1, 3]
    assert client.lookup(twins, assuming=[twins])["size"].to_pylist() == [2, 2]
    assert set(client.lookup(["a"] * 10_001, assuming=[("b", "new")])["size"].to_pylist()) == {3}

    command = [PROGRAM, "lookup", "a", "--assuming", "b", "c, d", "--json", "--to", cluster.addresses[0]]
    said = json.loads(subprocess.check_output(command))
    assert (said["hypothetical"], said["size"]) == (True, 3)

    for links, words in [([("a", "")], r"assuming\[0\]\[1\]"), ([("a", None)], "missing"), ([("a", "b")] * 101, "100")]:
        with pytest.raises(tidewater.Rejected, match=words):
            client.lookup(["a"], assuming=links)
    with pytest.raises(TypeError, match="a pair of accounts"):
        client.lookup(["a"], assuming=("ab", "cd"))
