"""Running `load` against a node of its own, and reading back what it applied."""

import os
import subprocess
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.feather
import pyarrow.parquet
import tidewater
import urllib3

PROGRAM = os.environ["TIDEWATER_PROGRAM"]


def as_parquet(table: pa.Table, **options: Any) -> bytes:
    pyarrow.parquet.write_table(table, sink := pa.BufferOutputStream(), **options)
    return bytes(sink.getvalue())


def as_feather(table: pa.Table, compression: str = "uncompressed") -> bytes:
    pyarrow.feather.write_feather(table, sink := pa.BufferOutputStream(), compression=compression)
    return bytes(sink.getvalue())


def as_stream(table: pa.Table) -> bytes:
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), table.schema) as writer:
        writer.write_table(table, max_chunksize=16)
    return bytes(sink.getvalue())


class NotRefused(AssertionError):
    """A load that should have been refused was applied."""


def keeping_little(client: tidewater.LocalCluster) -> tidewater.LocalCluster:
    """The same cluster, started again with no more history than is promised."""
    settings = client.folder / "cluster.toml"
    settings.write_text('keep = "0s"\n' + settings.read_text())
    return tidewater.local(client.folder, program=PROGRAM)


class Loader:
    """One node with manual epochs, and a folder for files."""

    def __init__(self, folder: Path, ids: str = "numbers", kinds: str = "") -> None:
        self.folder, self.pool = folder, urllib3.PoolManager(timeout=120, retries=False)
        self.client = tidewater.local(
            folder / "cluster", nodes=1, workers=2, epoch_every="manual", ids=ids, kinds=kinds, program=PROGRAM
        )
        self.address = self.client.addresses[0]

    def keep_little(self) -> None:
        """Starts the node again, so that it forgets an id after 300 epochs, however quickly they close."""
        self.client = keeping_little(self.client)
        self.address = self.client.addresses[0]

    def write(self, name: str, contents: str | bytes) -> str:
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_bytes(contents.encode() if isinstance(contents, str) else contents)
        return name

    def run(self, *words: str, pipe: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        command = [PROGRAM, *words, "--to", self.address]
        return subprocess.run(command, input=pipe, cwd=self.folder, capture_output=True, check=False, timeout=100)

    def load(self, *words: str, pipe: bytes = b"") -> str:
        done = self.run("load", *words, pipe=pipe)
        assert done.returncode == 0, done.stderr.decode()
        return done.stdout.decode()

    def refuse(self, cause: str, *words: str, pipe: bytes = b"") -> None:
        done = self.run("load", *words, pipe=pipe)
        if done.returncode == 0:
            raise NotRefused(done)
        assert done.returncode == 1 and cause in done.stderr.decode(), done

    def request(self, method: str, path: str, body: bytes = b"", kind: str = "text/csv") -> urllib3.BaseHTTPResponse:
        return self.pool.request(
            method, f"http://{self.client.addresses[0]}{path}", body=body, headers={"content-type": kind}
        )

    def finish(self) -> tidewater.Announcement:
        self.client.close(epoch := self.client.status()["open_epoch"])
        return self.client.wait_for(epoch)

    def rows(self, output: str = "links") -> list[tuple[Any, ...]]:
        """All that has been acknowledged."""
        return sorted(tuple(row.values()) for row in self.client.export(output, self.finish().epoch).to_pylist())
