"""Reads the files of nodes that are running."""

from pathlib import Path


def stored_bytes(folder: Path, pattern: str) -> bytes:
    """Those of all matching files. A node renames its witness at each write, so a listing can be stale."""
    for _ in range(100):
        try:
            return b"".join(file.read_bytes() for file in folder.glob(pattern))
        except FileNotFoundError:
            continue
    raise AssertionError(f"{folder} could never be read whole")
