"""The stream of announcements: in order, without gaps or repeats, whichever nodes fail.

A cluster that is restored from a copy of its disks keeps its id, and announces the epochs after
that copy a second time. An announcement's chain stands for everything up to its epoch, so no
subscription opens until a node has found the last chain that we heard in its own history.
"""

import json
import time
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, fields
from datetime import datetime

import urllib3

from ._errors import ClusterChanged, Error, HistoryChanged, Rejected, Unavailable
from ._failover import Nodes
from ._process import PerProcess, new_lock, this_process
from ._signals import raise_interruption_in

#: A node that announces nothing for this many seconds may be cut off from the rest.
LONGEST_SILENCE = 3.0

#: An announced epoch, and its chain.
Position = tuple[int, str]


@dataclass(frozen=True)
class Announcement:
    """The cluster's word that an epoch's output is final."""

    cluster: str
    epoch: int
    #: A hash of the epoch's whole output, as 16 hex digits. It is empty for a token that may not read.
    digest: str
    batches: int
    changes: int
    iterations: int
    #: A hash of the chain before it and of this epoch's batches and digest, as 16 hex digits.
    chain: str
    #: Whether a ``load`` was unfinished when the epoch closed, so the output may hold part of it.
    loading: bool = False
    #: When the epoch closed. One that an earlier release closed has no time.
    closed_at: datetime | None = None


def parse_time(text: str | None) -> datetime | None:
    return datetime.fromisoformat(text.replace("Z", "+00:00")) if text else None


class History:
    """Follows one cluster, and remembers the newest announcement that any caller has heard."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes
        self._newest: Position | None = None
        self._lock = PerProcess(new_lock)

    def follow(
        self, start: int | None, after: str | None, until: float
    ) -> Generator[Announcement, None, None]:
        """Every announcement from epoch `start`, for as long as the clock reads less than `until`."""
        while time.monotonic() < until:
            response, opened_by = self._open(start, after, until), this_process()
            try:
                for announcement in _read(self._nodes.reader_of(response), until):
                    self._nodes.check_cluster(announcement.cluster)
                    if start not in (None, announcement.epoch):
                        break
                    self._remember((announcement.epoch, announcement.chain))
                    start, after = announcement.epoch + 1, announcement.chain
                    yield announcement
                    if this_process() != opened_by:
                        break  # Closing a child's copy of the socket leaves its parent's open.
            except urllib3.exceptions.HTTPError as error:
                # Otherwise the next node takes up where this one broke off.
                raise_interruption_in(error)
            finally:
                response.close()
            self._nodes.move_on()
            time.sleep(0.02)

    def _remember(self, heard: Position) -> None:
        with self._lock.get():
            if self._newest is None or self._newest[0] < heard[0]:
                self._newest = heard
            elif self._newest[0] == heard[0] and self._newest != heard:
                raise HistoryChanged(heard[0])

    def _open(self, start: int | None, after: str | None, until: float) -> urllib3.BaseHTTPResponse:
        if start is not None and after is not None:
            return self._open_after((start - 1, after), until)
        if newest := self._newest:
            if start == newest[0] + 1:
                return self._open_after(newest, until)
            try:
                self._open_after(newest, until).close()
            except Rejected as error:
                # The caller asked for a new start, so a chain too old to check is no obstacle.
                if error.code != "gone":
                    raise
        query = "" if start is None else f"?from={start}"
        return self._nodes.request("GET", f"/v1/announcements{query}", stream=True, until=until)

    def _open_after(self, last: Position, until: float) -> urllib3.BaseHTTPResponse:
        epoch, chain = last
        path = f"/v1/announcements?from={epoch + 1}&after={chain}"
        try:
            return self._nodes.request("GET", path, stream=True, until=until)
        except Rejected as error:
            if error.code == "history-changed":
                raise HistoryChanged(epoch) from error
            raise
        except Unavailable as error:
            # Only the whole stall timeout rules out a node that is merely behind.
            if time.monotonic() < until and self._has_reopened(epoch):
                raise HistoryChanged(epoch) from error
            raise

    def _has_reopened(self, epoch: int) -> bool:
        """A node does not reply until it has announced the epoch to compare. Is it even closed?"""
        try:
            status = self._nodes.request("GET", "/v1/status", until=time.monotonic() + 3).json()
        except ClusterChanged:
            raise
        except Error:
            return False
        return bool(status["open_epoch"] <= epoch)


def _read(read: Callable[[], bytes], until: float) -> Iterator[Announcement]:
    unread = b""
    heard = time.monotonic()
    while time.monotonic() < min(until, heard + LONGEST_SILENCE):
        if not (chunk := read()):
            return
        *lines, unread = (unread + chunk).split(b"\n")
        for line in lines:
            if line.startswith(b"data:"):
                data = json.loads(line.removeprefix(b"data:"))
                data.setdefault("loading", False)
                data["closed_at"] = parse_time(data.get("closed_at"))
                yield Announcement(*(data[field.name] for field in fields(Announcement)))
                heard = time.monotonic()
