"""Ways to harm a file or a folder."""

import random
import shutil
import subprocess
from pathlib import Path


def under(folder: Path) -> list[Path]:
    return sorted(path for path in folder.rglob("*") if path.is_file())


def back_up(folder: Path) -> None:
    subprocess.run(["cp", "-a", folder, f"{folder}.old"], check=True)


def restore(folder: Path) -> None:
    shutil.rmtree(folder)
    Path(f"{folder}.old").rename(folder)


def used_length(path: Path) -> int:
    """Leaves out any zeros that pad the file's end."""
    return len(path.read_bytes().rstrip(b"\0"))


def flip_bits(path: Path, chance: random.Random) -> None:
    offsets = range(used_length(path))
    with path.open("r+b") as file:
        for offset in chance.choices(offsets, k=3) if offsets else []:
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
    with path.open("r+b") as file:
        file.truncate(chance.randrange(max(1, used_length(path))))


def replace(path: Path, chance: random.Random) -> None:
    """With a file of the same length and time, and nearly the same bytes."""
    copy = path.with_name("copy")
    shutil.copyfile(path, copy)
    flip_bits(copy, chance)
    shutil.copystat(path, copy)
    copy.rename(path)
