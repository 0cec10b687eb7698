"""A folder gives the same rows, or the same refusal, on a disk and in a bucket."""

import json
from collections.abc import Callable, Iterator
from pathlib import Path

import pyarrow.fs
import pytest
from loader import Loader
from s3_server import KEY_ID, SECRET_KEY, S3Server

#: Writes these files, and returns the name of their folder.
Put = Callable[[str, dict[str, str]], str]
BY_ID = ("--key", "id", "--source", "cards")
LINK = "from,to\n1,2\n"


@pytest.fixture
def node(tmp_path: Path) -> Iterator[Loader]:
    with (loader := Loader(tmp_path)).client:
        yield loader


@pytest.fixture(params=["disk", "bucket"])
def put(node: Loader, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> Iterator[Put]:
    def write(folder: str, files: dict[str, str]) -> str:
        for name, text in files.items():
            with store.open_output_stream(f"{root}/{node.write(f'{folder}/{name}', '')}") as file:
                file.write(text.encode())
        return f"{scheme}{root}/{folder}"

    store: pyarrow.fs.FileSystem = pyarrow.fs.LocalFileSystem()
    scheme, root = "", str(node.folder)
    if request.param == "disk":
        yield write
        return
    server, scheme, root = S3Server(node.folder / "s3"), "s3://", "bucket"
    for name, value in (server.environment() | {"AWS_EC2_METADATA_DISABLED": "true"}).items():
        monkeypatch.setenv(name, value)
    store = pyarrow.fs.S3FileSystem(
        access_key=KEY_ID, secret_key=SECRET_KEY, region="us-east-1", scheme="http", endpoint_override=server.address
    )
    yield write
    server.kill()


def held(node: Loader) -> dict[str, int]:
    """By key, the greater of its accounts."""
    rows = node.client.export("keyed_links", node.finish().epoch).to_pylist()
    return {it["key"]: max(it["from"], it["to"]) for it in rows if it["op"] == "link"}


def card(key: int, to: int) -> str:
    return f"id,from,to\n{key},1,{to}\n"


def test_a_log_is_found_whichever_of_its_files_comes_first(node: Loader, put: Put) -> None:
    for kind, logs in [
        ("Iceberg", ["metadata/5f0c-m0.avro", "metadata/v1.metadata.json"]),
        ("Paimon", ["snapshot/EARLIEST", "snapshot/LATEST"]),
    ]:
        table = put(kind, dict.fromkeys(logs, "1") | {"data/a.csv": LINK})
        for below in "", "/data/", "/data/a.csv":
            node.refuse(f"{kind} table", table + below)
    node.load(put("plain", {"metadata/notes.txt": "1", "data/a.csv": LINK}) + "/data")


def test_parts_that_databricks_has_not_committed_or_has_replaced_are_refused(node: Loader, put: Put) -> None:
    old, new = "part-00000-tid-1-5f1c-1-1-c000.csv", "part-00000-tid-2-9be0-7-1-c000.csv"
    first = {"_started_1": "", "_committed_1": json.dumps({"added": [old], "removed": []}), old: LINK}
    second = first | {"_started_2": "", new: "from,to\n3,4\n"}
    node.refuse(new, put("begun", second))
    node.refuse(new, put("begun", second) + f"/{new}")
    node.refuse(new, put("retried", second | {"_committed_2": json.dumps({"added": [], "removed": []})}))
    node.refuse(old, put("replaced", second | {"_committed_2": json.dumps({"added": [new], "removed": [old]})}))
    node.load(put("appended", second | {"_committed_2": json.dumps({"added": [new], "removed": []})}))
    assert node.rows() == [(1, 2, 1), (3, 4, 1)]


def test_folders_are_read_as_columns_and_in_one_order(node: Loader, put: Put) -> None:
    node.load(put("late", {"03-01/a.csv": card(1, 8), "03-01-late/a.csv": card(1, 9)}), *BY_ID)
    assert held(node) == {"1": 9}
    times = {f"until={year}-01-01T00%3A00%3A00Z/a.csv": card(year, 2) for year in (2020, 2090)}
    node.load(put("times", times), *BY_ID, "--replace")
    assert held(node) == {"2090": 2}
    node.load(put("ops", {"op=delete/a.csv": card(2090, 2), "op=link/a.csv": card(5, 2)}), *BY_ID)
    assert held(node) == {"5": 2}
    node.refuse("`--version version`", put("versions", {"version=9/a.csv": card(1, 2)}), *BY_ID)
    node.refuse("belongs to", put("sightings", times))
    regions = put("regions", {f"region={it}/a.csv": f"account\n{it}\n" for it in range(3)})
    node.load(f"{regions}/region=0", "--input", "flags")


def test_keyed_files_are_refused_if_their_numbers_and_their_letters_disagree_about_a_key(
    node: Loader, put: Put
) -> None:
    days = put("days", {"day=9/a.csv": card(1, 8), "day=10/a.csv": card(1, 9)})
    node.refuse("give a key different rows", days, *BY_ID)
    node.refuse("give a key different rows", f"{days}/day=10/a.csv", f"{days}/day=9/a.csv", *BY_ID)
    node.refuse("give a key different rows", f"{days}/day=10", f"{days}/day=9", *BY_ID)
    node.load(f"{days}/day=9", f"{days}/day=10", *BY_ID)
    node.load(f"{days}/day=9/a.csv", f"{days}/day=10/a.csv", *BY_ID)
    node.load(put("parts", {"data_9.csv": card(2, 8), "data_10.csv": card(3, 9)}), *BY_ID)
    assert held(node) == {"1": 9, "2": 8, "3": 9}
