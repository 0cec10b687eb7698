"""Puts a stopped node's folder back in time without a trace, as a snapshot of its whole disk would.

A node knows a copy by the inodes of its log, of that log's folder, and of its witness. So an image
keeps hard links to the two files, and a restore writes the old bytes into those very files.
"""

import shutil
from pathlib import Path

LOG = "tidewater-log"
INODES = "inodes"


def save(data: Path, image: Path) -> None:
    shutil.copytree(data, image)
    (image / INODES).mkdir()
    for file in (data / LOG).iterdir():
        (image / INODES / file.name).hardlink_to(file)


def restore(data: Path, image: Path) -> None:
    """Uses the image up."""
    for path in [*(data / LOG).iterdir(), *data.iterdir()]:
        if path.is_file():
            path.unlink()
        elif path.name != LOG:
            shutil.rmtree(path)
    for file in list((image / INODES).iterdir()):
        file.rename(data / LOG / file.name)
    (image / INODES).rmdir()
    shutil.copytree(image, data, dirs_exist_ok=True)
    shutil.rmtree(image)
