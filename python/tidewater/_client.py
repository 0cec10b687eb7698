"""The handle to a cluster."""

import csv
import io
import json
import os
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field
from datetime import datetime
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

from . import _lists, _outputs, _pieces
from ._announcements import Announcement, History, parse_time
from ._doubts import BatchId, Doubt, Doubts, SentId, sent_id
from ._errors import Error, Refused, Rejected, Unavailable, Unknown
from ._failover import Nodes
from ._lists import LARGEST_PAGE, with_query
from ._process import PerProcess
from ._rows import Content, Rows, encode
from ._session import Session

if TYPE_CHECKING:
    import pyarrow as pa

FOREVER = float("inf")
#: The most that `csv` can be told to allow, on every platform.
LONGEST_FIELD = 2**31 - 1


class Receipt(int):
    """The number of the epoch that holds a batch, with that batch's id."""

    #: What to send the same rows under, if the cluster ever has to be salvaged.
    batch_id: BatchId


@dataclass(frozen=True)
class Ring:
    """A ring as of one announced epoch."""

    #: The smallest account in it.
    id: int
    size: int
    epoch: int
    #: When that epoch closed.
    closed_at: datetime | None = field(default=None, compare=False, repr=False)


class Client:
    """A connection to a cluster through any of its nodes. Threads and processes may share it.

    A request moves to another node when one fails or is silent for `quiet` seconds, and gives up
    after `stall_timeout` seconds without progress. Batches go at the rate that the cluster can
    take.
    With `ca`, the path of the cluster's ``ca.pem``, it uses TLS. A `token` needs that.
    """

    def __init__(
        self,
        addresses: str | Sequence[str] = "127.0.0.1:7400",
        *,
        ca: str | os.PathLike[str] | None = None,
        token: str | None = None,
        stall_timeout: float = 120.0,
        quiet: float = 2.0,
    ) -> None:
        addresses = addresses.split(",") if isinstance(addresses, str) else addresses
        self._nodes = Nodes(addresses, ca, token, stall_timeout, quiet)
        self._history = History(self._nodes)
        self._quiet = quiet
        self._doubts = Doubts()
        self._own_sessions: PerProcess[dict[str, Session]] = PerProcess(dict)

    @property
    def _sessions(self) -> dict[str, Session]:
        return self._own_sessions.get()

    def send(
        self,
        rows: Rows,
        *,
        epoch: int | None = None,
        batch_id: BatchId | None = None,
        input: str = "links",
        columns: Sequence[str] = ("from", "to", "delta"),
    ) -> Receipt:
        """Send one batch until it is acknowledged, and return the epoch that holds it.

        `rows` is tuples, dicts, or a pandas, polars or Arrow table. With `epoch`, they join that
        epoch or none. Give a `batch_id` of your own to make it safe to send them again after this
        program has crashed. Raises `Refused` or `Unknown`, or `ValueError` if the rows are plainly
        not those that were first sent under `batch_id`.

        A table of over 32 MiB is checked whole, and then sent as several batches, which may join
        several epochs. The last of those is returned.

        Whatever interrupts the call, such as a `KeyboardInterrupt`, is given a `batch_id` as
        `Unknown` is. That is `None` if the batch had no id yet, and so was not sent.
        """
        try:
            content, session = encode(rows, columns), None
            if batch_id:
                content = self._doubts.recall(input, batch_id, content)
            is_same = isinstance(batch_id, SentId) and batch_id.content is not None
            if not (batch_id and self._doubts.has(input, batch_id)):
                _pieces.check(self._nodes, input, content.pieces)
            if not batch_id:
                session = self._session(input)
                batch_id = session.next_batch_id()
            doubt, sent_at = self._doubts.begin(input, batch_id, epoch, content), time.monotonic()
            batch_id = sent_id(input, batch_id, doubt, content)
            receipt = self._put(batch_id, epoch, content, is_same)
            if session:
                session.note_acknowledgement(sent_at, receipt)
            return receipt
        except Refused:
            raise
        except BaseException as error:
            # This makes no call, at which a second signal could be handled.
            error.__dict__["batch_id"] = batch_id
            raise

    def _session(self, input: str) -> Session:
        """A session that is far from its end."""
        if (session := self._sessions.get(input)) and not session.is_fresh():
            with suppress(Error):
                until = time.monotonic() + self._quiet
                status = self._nodes.request("GET", "/v1/status", until=until).json()
                self._leave_old_sessions(status["open_epoch"])
        session = self._sessions.get(input)
        if session is None or session.may_have_ended():
            try:
                status = self.status()
            except Error as error:
                raise Refused(str(error)) from error
            cluster = status.get("cluster", "")
            session = self._sessions[input] = Session(status["open_epoch"], cluster)
        return session

    def _leave_old_sessions(self, epoch: int) -> None:
        for input, session in self._sessions.copy().items():
            if session.is_old_in(epoch):
                self._sessions.pop(input, None)

    def _put(self, batch_id: SentId, epoch: int | None, content: Content, is_same: bool) -> Receipt:
        input, (producer, sequence) = batch_id.input, batch_id
        path = f"/v1/inputs/{quote(input, safe='')}/batches/{quote(producer, safe='')}/{sequence}"
        try:
            receipt = _receipt(self._nodes.put(path + _at(epoch), producer, epoch, content).data)
        except Error as error:
            # A table's pieces outlast the id of the empty batch that goes before them.
            is_gone = isinstance(error, Rejected) and error.code == "gone"
            if not (is_gone and is_same and content.pieces):
                raise self._failure(error, batch_id, epoch) from error
        if content.pieces:
            receipt = Receipt(_pieces.send(self._nodes, batch_id, epoch, is_same))
        self._doubts.settle(input, batch_id)
        receipt.batch_id = sent_id(input, batch_id, Doubt(content.has_rows), None)
        return receipt

    def _failure(self, error: Error, batch_id: SentId, epoch: int | None) -> Refused | Unknown:
        input = batch_id.input
        is_closed = isinstance(error, Rejected) and error.code == "epoch-closed"
        if is_closed and epoch is not None:
            is_refused = self._doubts.rule_out_epoch(input, batch_id, epoch)
        else:
            is_refused = not error.in_doubt and self._doubts.rule_out_call(input, batch_id)
        if is_refused:
            return Refused(str(error))
        # The session may have ended. These rows still cannot be sent under another's id, since
        # even a single attempt may have arrived twice, and been applied the first time.
        if (session := self._sessions.get(input)) and session.name == batch_id[0]:
            self._sessions.pop(input, None)
        return Unknown(error, batch_id)

    def close(
        self, epoch: int, *, part: tuple[int, int] | None = None, at: datetime | str | None = None
    ) -> None:
        """Fix an epoch's contents. With ``part=(i, k)``, it closes once all `k` have asked.

        To replay history, give its time as `at`. One with no zone is UTC, and "now" ends a replay.
        """
        query = f"?part={part[0]}/{part[1]}" if part else ""
        if at is not None:
            text = at.isoformat() if isinstance(at, datetime) else at
            query += f"{'&' if part else '?'}at={quote(text)}"
        self._nodes.request("POST", f"/v1/epochs/{epoch}/close{query}")
        self._leave_old_sessions(epoch)

    def announcements(
        self, start: int | None = None, *, after: str | None = None
    ) -> Iterator[Announcement]:
        """Every announcement from epoch `start`, or else from the latest, as it is made.

        They continue the history that this client has heard, or raise `HistoryChanged`. To resume
        in a new process, give the chain of the epoch before `start` as `after`.
        """
        if after is not None and not start:
            raise ValueError("`after` is the chain of the epoch before `start`, so give a `start`")
        return self._history.follow(start, after, FOREVER)

    def wait_for(self, epoch: int, *, timeout: float = FOREVER) -> Announcement:
        """Wait until `epoch` is final. Raises `Unavailable` after about `timeout` seconds."""
        until = time.monotonic() + timeout
        with closing(self._history.follow(epoch, None, until)) as announcements:
            for announcement in announcements:
                return announcement
        raise Unavailable(f"epoch {epoch} was not announced in {timeout} s; has it been closed?")

    def ring(self, account: int, epoch: int | None = None) -> Ring:
        """An account's ring as of an announced epoch, by default the latest."""
        found = self.get(f"/v1/accounts/{account}{_at(epoch)}")
        closed_at = parse_time(found.get("closed_at"))
        return Ring(int(found["ring"]), found["size"], found["epoch"], closed_at)

    def members(self, ring: Ring) -> Iterator[int]:
        """The accounts in a ring, as of the epoch at which it was looked up."""
        path = f"/v1/rings/{ring.id}/members{_at(ring.epoch)}&limit={LARGEST_PAGE}"
        page = self.get(path)
        yield from map(int, page["members"])
        while page.get("next") is not None:
            page = self.get(f"{path}&after={page['next']}")
            yield from map(int, page["members"])

    def lookup(self, accounts: Iterable[int | str], epoch: int | None = None) -> "pa.Table":
        """``account, ring, size`` for any number of accounts, in their order, as of one epoch."""
        return _lists.lookup(self._nodes, accounts, epoch)

    def rings(
        self,
        epoch: int | None = None,
        *,
        min_size: int = 2,
        max_size: int | None = None,
        limit: int | None = None,
    ) -> "pa.Table":
        """``ring, size`` for the rings of those sizes, or for the first `limit`, largest first."""
        sizes = {"min_size": min_size, "max_size": max_size}
        return _lists.pages(self._nodes, "/v1/rings", epoch, limit, **sizes)

    def hubs(self, epoch: int | None = None) -> "pa.Table":
        """``account, degree, connects`` for the 100 accounts with the most links."""
        return _lists.table(self._nodes.request("GET", f"/v1/hubs{_at(epoch)}").data, "hubs")

    def links(self, of: int | Ring, epoch: int | None = None) -> "pa.Table":
        """``from, to, sum`` for an account's links, or for all of a ring's, as of its epoch."""
        if not isinstance(of, Ring):
            return _lists.pages(self._nodes, f"/v1/accounts/{of}/links", epoch)
        if epoch not in (None, of.epoch):
            raise ValueError(f"this ring is of epoch {of.epoch}; look it up as of epoch {epoch}")
        return _lists.pages(self._nodes, f"/v1/rings/{of.id}/links", of.epoch)

    def path(self, start: int, end: int, epoch: int | None = None) -> list[int] | None:
        """A shortest path, with both its ends, or None if they are in different rings."""
        ends = {"from": start, "to": end}
        path = self.get(with_query("/v1/paths", epoch=epoch, **ends))["path"]
        return None if path is None else list(map(int, path))

    def export(self, name: str, epoch: int | None = None) -> "pa.Table":
        """One whole output, such as ``rings`` or ``links``. It is mapped from a temporary file."""
        return _outputs.snapshot(self._nodes, name, epoch).rows

    def follow(
        self, name: str = "rings", *, after: tuple[int, str] | None = None
    ) -> Iterator[_outputs.Update]:
        """A snapshot of the output that the feed is about, and then every epoch's changes.

        Another snapshot comes whenever the next changes are no longer kept. To resume in a new
        process, give the last update's epoch and chain as `after`.
        """
        return _outputs.follow(self._nodes, self._history, name, after)

    def changes(self, epoch: int) -> Iterator[dict[str, str]]:
        """The rows of an announced epoch's feed."""
        feed = self._nodes.request("GET", f"/v1/epochs/{epoch}/changes").data
        # The limit is the whole process's, so it is only ever raised.
        csv.field_size_limit(max(csv.field_size_limit(), min(len(feed), LONGEST_FIELD)))
        return csv.DictReader(io.StringIO(feed.decode(), newline=""))

    def status(self) -> dict[str, Any]:
        """The cluster's state, including ``open_epoch`` and ``announced_epoch``."""
        return dict(self.get("/v1/status"))

    def get(self, path: str) -> Any:
        """The JSON at any path, such as a look-up of another job's."""
        return self._nodes.request("GET", path).json()


def _receipt(acknowledgement: bytes) -> Receipt:
    try:
        return Receipt(json.loads(acknowledgement)["epoch"])
    except (KeyError, TypeError, ValueError) as error:
        raise Error("cannot read the reply; is this a Tidewater node?") from error


def _at(epoch: int | None) -> str:
    return "" if epoch is None else f"?epoch={epoch}"
