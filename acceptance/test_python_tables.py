"""The Python client sends tables as people have them, however large."""

import decimal

import pandas
import polars
import pyarrow
import pytest
import tidewater

COLUMNS = {"from": [1, 2, 7], "to": [2, 3, 9], "delta": [1, 1, 1]}
KNOWN_DIGEST = "8817682aba752ef7"
#: At 24 bytes a row, that is more than one batch may hold.
MANY = 1_500_000


def test_every_kind_of_column_gives_the_same_links(start_cluster):
    client = start_cluster().client()
    cents = {name: [decimal.Decimal(f"{it}.00") for it in ids] for name, ids in COLUMNS.items()}
    for table in [
        pandas.DataFrame(COLUMNS).astype("category"),
        pandas.DataFrame(COLUMNS).rename(columns=lambda name: f" {name.title()}"),
        polars.DataFrame(COLUMNS).cast(polars.String).cast(polars.Categorical),
        pyarrow.table(cents),
    ]:
        client.send(pandas.DataFrame(columns=list(COLUMNS)))
        client.close(epoch := client.send(table))
        assert client.wait_for(epoch).digest == KNOWN_DIGEST
        client.send(pyarrow.table(COLUMNS | {"delta": [-1] * 3}))


def test_it_says_which_columns_it_ignores_or_lacks(start_cluster):
    client = start_cluster().client()
    for make in (pandas.DataFrame, polars.DataFrame):
        with pytest.warns(UserWarning, match=r"\['note'\] are ignored") as caught:
            client.send(make(COLUMNS | {"note": [object()] * 3}))
        assert caught[0].filename == __file__
    with pytest.raises(tidewater.Refused, match=r"lacks the columns \['from', 'delta'\].*'src'"):
        client.send(pyarrow.table({"src": [1], "to": [2]}))


def large_table(last_delta=1):
    """The known links, over and over."""
    table = polars.concat([polars.DataFrame(COLUMNS)] * 500, rechunk=True)
    table = polars.concat([table] * (MANY // len(table)), rechunk=True)
    table[MANY - 1, "delta"] = last_delta
    return table


def test_a_large_table_is_split_and_one_bad_row_refuses_all_of_it(start_cluster):
    client = start_cluster(secure=True).client()
    with pytest.raises(tidewater.Refused, match=f"row {MANY}, column `delta`"):
        client.send(large_table(last_delta=7))
    client.close(client.send(large_table().cast({"to": polars.String})))
    announcement = client.wait_for(0)
    assert (announcement.changes, announcement.digest) == (MANY, KNOWN_DIGEST)


def test_a_large_table_that_breaks_off_is_applied_once_however_late_it_is_resent(
    start_cluster, monkeypatch
):
    cluster = start_cluster(keep="0s")
    client, batches = cluster.client(), iter(range(5))
    put = client._nodes.put

    def put_until_interrupted(path, *arguments):
        reply = put(path, *arguments)
        if "/batches/" in path and next(batches, None) is None:
            raise KeyboardInterrupt
        return reply

    monkeypatch.setattr(client._nodes, "put", put_until_interrupted)
    with pytest.raises(KeyboardInterrupt) as interruption:
        client.send(large_table())
    client = cluster.client()
    client.close(0)
    first = client.wait_for(0).changes
    assert 0 < first < MANY
    for epoch in range(1, 320):
        client.close(epoch)
        client.wait_for(epoch)

    client.close(last := client.send(large_table(), batch_id=interruption.value.batch_id))
    assert first + client.wait_for(last).changes == MANY
