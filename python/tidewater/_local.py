"""A cluster on this machine that lives no longer than the program that started it.

It is the command `up`, which stops when its standard input closes. The system closes that however
this process ends.
"""

import importlib.metadata
import json
import os
import shutil
import subprocess
import tempfile
import weakref
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from ._client import Client
from ._errors import Error

#: The clusters that this process has started and not stopped, by the process id of `up`.
_running: dict[int, tuple[subprocess.Popen[bytes], Path | None]] = {}
#: For each client that something refers to, by the process that it began with, the one that now serves it.
_served_by: dict[int, int] = {}


class LocalCluster(Client):
    """A client of a cluster that `local` has started. A `with` block stops that at its end."""

    def __init__(self, process: int, addresses: list[str], folder: Path) -> None:
        super().__init__(addresses)
        #: Each node's ``HOST:PORT``.
        self.addresses = addresses
        #: Where its configuration, data and logs are.
        self.folder = folder
        self._process = process
        # An iterator can outlive its client, but not these.
        weakref.finalize(self._nodes, _stop_unless_used, process)
        _served_by[process] = process

    def stop(self) -> None:
        """Stop every node. In any process but the one that started them, this does nothing."""
        _stop(self._process)

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def __repr__(self) -> str:
        return f"<a local cluster, whose console is at http://{self.addresses[0]}/ >"


def local(
    folder: str | os.PathLike[str] | None = None,
    *,
    nodes: int | None = None,
    workers: int | None = None,
    epoch_every: str | None = None,
    ids: str | None = None,
    kinds: str | Sequence[str] = (),
    program: str | os.PathLike[str] | None = None,
) -> LocalCluster:
    """Start a cluster on free ports of this machine, and return a client once it is ready.

    It stops when this process ends, or nothing refers to the client. Its data is then deleted,
    unless it has a `folder`, from which a later call starts it again. The other arguments are the
    flags of ``tidewater up``. `program` is needed only for a job of your own.
    """
    place = None if folder is None else Path(folder).expanduser().resolve()
    # A notebook's cell may be run again while its last result is still referred to.
    earlier = [process for process, (_, its_place) in _running.copy().items() if place and place == its_place]
    for process in earlier:
        _stop(process)
    kinds = kinds if isinstance(kinds, str) else ",".join(kinds)
    flags = {"nodes": nodes, "workers": workers, "epoch-every": epoch_every, "ids": ids, "kinds": kinds or None}
    command = [os.fspath(program or _installed_program()), "up", "--json", "--supervised"]
    command += [str(place)] if place else [tempfile.gettempdir(), "--temporary"]
    command += [f"--{flag}={value}" for flag, value in flags.items() if value is not None]
    with tempfile.TemporaryFile("w+") as errors:
        # In a session of its own, it does not get the Ctrl-C that interrupts a cell.
        pipe = subprocess.PIPE
        up = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=errors, start_new_session=True)
        _running[up.pid] = up, place
        try:
            if not (up.stdout and (line := up.stdout.readline())):
                up.wait()
                errors.seek(0)
                raise Error(f"the cluster did not start: {errors.read().strip().removeprefix('error: ')}")
            ready = json.loads(line)
            client = LocalCluster(up.pid, ready["http"], Path(ready["dir"]))
            _served_by.update({it: up.pid for it, process in _served_by.copy().items() if process in earlier})
            return client
        except BaseException:
            _stop(up.pid)
            raise


def _installed_program() -> str:
    """The wheel's own comes first, since a notebook's `PATH` often lacks its environment."""
    with suppress(importlib.metadata.PackageNotFoundError):
        for file in importlib.metadata.files("tidewater-dataflow") or []:
            if file.name == "tidewater" and os.path.isfile(found := str(file.locate())):
                return found
    if on_path := shutil.which("tidewater"):
        return on_path
    raise Error("there is no program `tidewater`; put it on the PATH, or run `pip install .` in a checkout")


def _stop(process: int) -> None:
    if cluster := _running.pop(process, None):
        cluster[0].communicate()


def _stop_unless_used(client: int) -> None:
    if (process := _served_by.pop(client, client)) not in _served_by.values():
        _stop(process)


def _let_go() -> None:
    """A child of `fork` must neither stop its parent's clusters, nor keep them running."""
    for up, _ in _running.values():
        if up.stdin:
            up.stdin.close()
    _running.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_let_go)
