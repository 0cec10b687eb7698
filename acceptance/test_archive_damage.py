"""A store's files may rot, gain strangers or be copied, and the backups in it stay true."""

import shutil
from collections.abc import Callable
from pathlib import Path

from backup_sites import Site
from cluster import eventually

Sites = Callable[..., Site]


def damage(file: Path) -> None:
    contents = bytearray(file.read_bytes())
    contents[20] ^= 1
    file.write_bytes(contents)


def test_a_backup_writes_a_damaged_file_again(sites: Sites, folder: Path) -> None:
    old = sites(nodes=1)
    old.pass_epochs(2)
    old.back_up(folder.as_uri())
    damage(next(folder.glob("*/blobs/*")))
    [last] = old.pass_epochs(1)
    old.back_up(folder.as_uri())
    sites(nodes=1, empty=True).restore(folder.as_uri(), last)


def test_the_archive_finds_a_damaged_file_of_input_and_backs_up_past_it(sites: Sites, folder: Path) -> None:
    old = sites("--archive", folder.as_uri(), nodes=1)
    old.await_archive(old.pass_epochs(2)[-1])
    before = set(folder.glob("*/backups/*"))
    damage(next(folder.glob("*/history/*/*.input")))
    eventually(lambda: set(folder.glob("*/backups/*")) - before, seconds=120)
    old.await_archive(last := old.pass_epochs(1)[0])
    sites(nodes=1, empty=True).restore(folder.as_uri(), last)


def test_a_stray_file_among_the_segments_is_no_later_history(sites: Sites, folder: Path) -> None:
    old = sites("--archive", folder.as_uri(), nodes=1)
    old.await_archive(last := old.pass_epochs(2)[-1])
    (next(folder.glob("*/history/*")) / "Thumbs.db").write_bytes(b"a picture")
    sites(nodes=1, empty=True).restore(folder.as_uri(), last)
    old.back_up(folder.as_uri())
    old.await_archive(old.pass_epochs(1)[0])


def test_a_copy_of_a_backup_under_another_name_still_names_the_old_cluster(
    sites: Sites, folder: Path, tmp_path: Path
) -> None:
    old = sites(nodes=1)
    old.set_bookmark("load-monday", 1, "done")
    [last] = old.pass_epochs(1)
    old.back_up(folder.as_uri())
    copy = shutil.copytree(folder / last.cluster, tmp_path / "restore")
    new = sites(nodes=1, empty=True).restore(copy.as_uri(), last)
    marks = new.client().get("/v1/bookmarks?prefix=load-ancestor-")["bookmarks"]
    assert [it["name"] for it in marks] == [f"load-ancestor-{last.cluster}"]


def test_an_archive_that_keeps_growing_finds_a_damaged_file_of_its_backup(sites: Sites, folder: Path) -> None:
    old = sites("--archive", folder.as_uri(), nodes=1)
    old.await_archive(old.pass_epochs(2)[-1])
    before = set(folder.glob("*/backups/*"))
    damage(next(folder.glob("*/blobs/*")))
    eventually(lambda: old.pass_epochs(1) and set(folder.glob("*/backups/*")) - before, seconds=120)
    old.await_archive(last := old.pass_epochs(1)[0])
    sites(nodes=1, empty=True).restore(folder.as_uri(), last)
