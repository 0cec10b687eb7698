"""The same random rows give one digest by every way in, and damaged ones give that or a refusal."""

import csv
import gzip
import io
import itertools
import json
import random
from urllib.parse import urlencode

import pandas
import polars
import pyarrow as pa
import pytest
from connector import wait_for_round
from loader import Loader, as_feather, as_parquet, as_stream

ARROW = "application/vnd.apache.arrow.stream"
AWKWARD = [
    "end",
    "from",
    "nan",
    "None",
    "007",
    "7",
    "1e3",
    " a",
    "a ",
    'a"b',
    '"',
    "a,b",
    "a;b",
    "a|b",
    "a\tb",
    "a\nb",
    "a\r",
    "é",
    "\\N",
]
IN_DOUBT = ["nan", "None", "\\N"]
ALLOWING = [word for it in IN_DOUBT for word in ("--allow-id", it)]


def random_table(chance, ids):
    accounts = (
        AWKWARD if ids == "text" else [0, 2**53 + 1, 2**63, 2**64 - 1, *(chance.getrandbits(64) for _ in range(15))]
    )
    pairs = [chance.sample(accounts, 2) for _ in range(40)]
    kind = pa.string() if ids == "text" else pa.uint64()
    columns = {
        "from": pa.array([it[0] for it in pairs], kind),
        "to": pa.array([it[1] for it in pairs], kind),
        "delta": pa.array([chance.choice([1, -1]) for _ in pairs], pa.int8()),
        'screen (")': pa.array([chance.choice(AWKWARD) for _ in pairs]),
    }
    return pa.table(dict(chance.sample(list(columns.items()), len(columns))))


def as_csv(table, chance):
    text, quoting = io.StringIO(), chance.choice([csv.QUOTE_ALL, csv.QUOTE_MINIMAL, csv.QUOTE_NONNUMERIC])
    writer = csv.writer(text, delimiter=chance.choice(",;\t|"), quoting=quoting)
    writer.writerows([table.column_names, *(row.values() for row in table.to_pylist())])
    return text.getvalue().encode(chance.choice(["utf-8", "utf-8-sig"]))


def files_of(table, chance):
    return {
        "CSV": as_csv(table, chance) + b"end\n",
        "gzip": gzip.compress(as_csv(table, chance) + b"end\n", mtime=0),
        "Parquet": as_parquet(
            table, compression=chance.choice(["none", "snappy", "gzip", "lz4", "zstd"]), row_group_size=16
        ),
        "Feather": as_feather(table, chance.choice(["uncompressed", "lz4", "zstd"])),
        "Arrow stream": as_stream(table),
    }


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("ids", ["numbers", "text"])
def test_every_way_in_gives_one_digest_or_a_refusal(tmp_path, topic, ids, seed):
    chance, numbers = random.Random(f"{ids} {seed}"), map(str, itertools.count())
    table = random_table(chance, ids)
    rows = [(it["from"], it["to"], it["delta"]) for it in table.to_pylist()]
    sums = {}
    for *pair, delta in rows:
        sums[frozenset(pair)] = sums.get(frozenset(pair), 0) + delta
    digests = set()

    def check_and_undo(way):
        found = {frozenset(pair): total for *pair, total in node.rows()}
        assert found == {pair: it for pair, it in sums.items() if it}, way
        digests.add(node.finish().digest)
        node.client.send([(a, b, -delta) for a, b, delta in rows], allow_ids=IN_DOUBT)
        node.finish()

    with (node := Loader(tmp_path, ids)).client:
        for kind, body in [*(("text/csv", as_csv(table, chance)) for _ in range(6)), (ARROW, as_stream(table))]:
            query = urlencode({"allow_id": IN_DOUBT}, doseq=True)
            reply = node.request("PUT", f"/v1/inputs/links/batches/shell/{next(numbers)}?{query}", body, kind)
            assert reply.status == 200, reply.data
            check_and_undo(body)

        wanted = table.select(["from", "to", "delta"])
        for sent in (
            rows,
            iter(rows),
            wanted.to_pylist(),
            wanted,
            wanted.to_pandas(types_mapper=pandas.ArrowDtype),
            polars.from_arrow(wanted),
        ):
            node.client.send(sent, allow_ids=IN_DOUBT)
            check_and_undo(type(sent))

        topic.connect(node.client, *ALLOWING)
        as_json = [json.dumps(it) for it in table.to_pylist()]
        as_lines = [",".join('"' + str(it).replace('"', '""') + '"' for it in row) for row in rows]
        for count, records in enumerate([as_json, as_lines], 1):
            topic.write([it.encode() for it in records], partition=0)
            wait_for_round(topic, start=count * len(rows), end=count * len(rows))
            check_and_undo(records[0])
        topic.disconnect()

        for kind, saved in files_of(table, chance).items():
            for path in node.write("links", saved), "-":
                node.load(path, "--tag", next(numbers), *ALLOWING, pipe=saved)
                check_and_undo(f"{kind} from {path}")
            # A line `end` is whole without its line break, unless text could have followed.
            cuts = [saved[: chance.randrange(len(saved) - 1)] for _ in range(8)]
            for damaged in saved + saved, *cuts, *map(gzip.compress, cuts[:2]):
                node.refuse("nothing was sent, because of", "-", "--tag", next(numbers), *ALLOWING, pipe=damaged)
        assert (node.rows(), len(digests)) == ([], 1)
