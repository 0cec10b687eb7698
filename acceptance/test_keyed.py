"""Keyed rows give one result however often and in whatever order they come, through every interface."""

import random
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from loader import Loader

HEADER = "source,key,version,op,from,to,until\n"
FAR = "2090-01-01T00:00:00Z"
WIDE = 2**128 - 1


@pytest.fixture(params=["numbers", "text"])
def node(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Loader]:
    with (loader := Loader(tmp_path, request.param)).client:
        yield loader


def put(node: Loader, rows: str) -> Any:
    path = f"/v1/inputs/keyed_links/batches/test-{random.getrandbits(64)}/0"
    return node.request("PUT", path, (HEADER + rows).encode())


def rings(node: Loader) -> list[list[int]]:
    members: dict[Any, set[int]] = {}
    for account, ring in node.rows("rings"):
        members.setdefault(ring, {int(ring)}).add(int(account))
    return sorted(map(sorted, members.values()))


def test_the_greatest_version_wins_and_replies_count_the_keys(node: Loader) -> None:
    late = f"cards,a,{WIDE},link,1,2,\ncards,b,2,delete,,,\nphones,a,1,LINK,2,1,{FAR}\ncards,c,2,link,2,3,\n"
    for rows in late, "cards,a,1,link,1,9,\ncards,b,1,link,7,8,\n", late:
        assert put(node, rows).status == 200
        assert rings(node) == [[1, 2, 3]]
    links = node.client.get("/v1/accounts/2/links")["links"]
    assert sorted((it["to"], it["sum"], it["keys"]) for it in links) == [("1", 0, 2), ("3", 0, 1)]
    assert node.rows("links") == []
    assert put(node, "cards,,3,floor,,,\nphones,a,2,link,4,5,2020-01-01T00:00:00Z\n").status == 200
    assert rings(node) == [[1, 2]]


def test_a_bad_keyed_row_refuses_its_batch_and_names_the_cause(node: Loader) -> None:
    for row, cause in [
        ("cards,,1,delete,,,", "needs a key"),
        ("cards,a,1,floor,,,", "takes no key"),
        ("cards,a,1,d,1,2,", "`link`, `delete`, `floor` or `horizon`"),
        ("cards,a,1,link,1,,", "column `to`"),
        (",a,1,link,1,2,", "column `source`"),
        ("cards,\\N,1,link,1,2,", "column `key`"),
        (f"cards,{'k' * 256},1,link,1,2,", "1 to 255 bytes"),
        (f"cards,a,{WIDE + 1},link,1,2,", "128 bits"),
        ("cards,a,-1,link,1,2,", "128 bits"),
        ("cards,a,1,link,1,2,soon", "column `until`"),
    ]:
        reply = put(node, f"cards,good,1,link,5,6,\n{row}\n")
        assert reply.status == 400 and cause in reply.json()["detail"], row
    assert node.rows("keyed_links") == []


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_exports_carry_keys_deletions_floors_and_horizons_to_a_new_cluster(node: Loader, kind: str) -> None:
    rows = f'c,a,5,link,1,2,\nc,"b,""",9,delete,,,\nc,,2,floor,,,\nc,,7,horizon,,,\nd,a,{WIDE},link,3,4,{FAR}\n'
    assert put(node, rows).status == 200
    before = node.rows("rings")
    (folder := node.folder / "new").mkdir()
    with (new := Loader(folder, "text" if isinstance(before[0][0], str) else "numbers")).client:
        for name in "keyed_links", "keyed_horizons":
            assert node.run("export", name, "--out", f"new/{name}.{kind}").returncode == 0
            new.load(f"{name}.{kind}", "--input", "keyed_links")
        for name in "keyed_links", "keyed_horizons":
            lines = [sorted(it.request("GET", f"/v1/outputs/{name}").data.splitlines()) for it in (node, new)]
            assert lines[0] == lines[1] and len(lines[0]) > 1
        assert put(new, 'c,"b,""",8,link,5,6,\nc,e,6,link,7,8,\n').status == 200
        assert new.rows("rings") == before


def test_a_file_of_links_may_still_have_a_column_called_source(node: Loader) -> None:
    node.load(node.write("a.csv", "from,to,source,version\n1,2,web,3\n"))
    assert rings(node) == [[1, 2]]
