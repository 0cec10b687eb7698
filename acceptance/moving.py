"""The operator's last steps in moving a connector to keys, as the connector gives them."""

import subprocess
from pathlib import Path

from backup_sites import Site
from cluster import PROGRAM


def clear_old_rows(site: Site, folder: Path, input: str = "links") -> None:
    old = str(folder / "old.csv")
    for words in (
        ["export", input, "--out", old],
        ["load", old, "--input", "unlinks", "--tag", "keys"],
        ["load", "--abandon", "--input", "keyed_links"],
    ):
        subprocess.run([PROGRAM, *words, "--to", site.addresses[0]], check=True, timeout=100)
