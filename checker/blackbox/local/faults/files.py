"""Ways to harm a file or a folder."""

import random
import re
import shutil
import subprocess
from pathlib import Path


def under(folder: Path) -> list[Path]:
    return sorted(path for path in folder.rglob("*") if path.is_file())


def back_up(folder: Path) -> None:
    """A node goes on for a moment after SIGSTOP, and may rename a file that `cp` has listed."""
    command = ["cp", "-a", folder, f"{folder}.old"]
    if subprocess.run(command, capture_output=True).returncode:
        shutil.rmtree(f"{folder}.old")
        subprocess.run(command, check=True)


def restore(folder: Path) -> None:
    shutil.rmtree(folder)
    Path(f"{folder}.old").rename(folder)


def restore_in_place(folder: Path) -> None:
    """Overwrites the files that are still there under the names that they had, so that the node cannot tell."""
    backup = Path(f"{folder}.old")
    shutil.rmtree(folder / "tidewater-fragments", ignore_errors=True)
    for now, then in zip(folder.glob("tidewater-log/witness-*"), backup.glob("tidewater-log/witness-*")):
        now.rename(folder / then.relative_to(backup))
    shutil.copytree(backup, folder, dirs_exist_ok=True)
    shutil.rmtree(backup)


def used_length(path: Path) -> int:
    """Leaves out any zeros that pad the file's end."""
    return len(path.read_bytes().rstrip(b"\0"))


def _used_offsets(path: Path, chance: random.Random, count: int) -> list[int]:
    """Random places in a file, leaving out long runs of zeros, which are padding."""
    data, spans, start = path.read_bytes(), [], 0
    for padding in re.finditer(rb"\0{512,}", data):
        spans.append(range(start, padding.start()))
        start = padding.end()
    spans = [span for span in [*spans, range(start, len(data))] if span]
    return [chance.choice(span) for span in chance.choices(spans, map(len, spans), k=count)] if spans else []


def flip_bits(path: Path, chance: random.Random) -> None:
    offsets = _used_offsets(path, chance, 3)
    with path.open("r+b") as file:
        for offset in offsets:
            file.seek(offset)
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 1 << chance.randrange(8)]))


def zero_the_end(path: Path, count: int) -> None:
    used = used_length(path)
    with path.open("r+b") as file:
        file.seek(max(0, used - count))
        file.write(bytes(min(used, count)))


def delete(path: Path, _: random.Random) -> None:
    path.unlink()


def cut_short(path: Path, chance: random.Random) -> None:
    length = min(_used_offsets(path, chance, 1), default=0)
    with path.open("r+b") as file:
        file.truncate(length)


def replace(path: Path, chance: random.Random) -> None:
    """With a file of the same length and time, and nearly the same bytes."""
    copy = path.with_name("copy")
    shutil.copyfile(path, copy)
    flip_bits(copy, chance)
    shutil.copystat(path, copy)
    copy.rename(path)
