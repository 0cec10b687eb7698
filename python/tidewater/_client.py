"""The handle to a cluster."""

import csv
import io
import os
import sys
import time
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field
from datetime import datetime
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

from . import _alerts, _lists, _outputs, _pieces, _sources
from ._announcements import Announcement, History, parse_time
from ._batches import put
from ._doubts import BatchId, Doubt, Doubts, SentId, sent_id
from ._errors import Error, Refused, Rejected, Unavailable, Unknown
from ._events import Events, encode_events
from ._failover import Nodes
from ._keyed import KEYED_COLUMNS, KEYED_LINKS, keying, whole
from ._lists import LARGEST_PAGE, escaped, spelled, with_query
from ._process import PerProcess
from ._rows import Content, Rows, encode
from ._session import Session
from ._signals import is_interruption
from ._tokens import Tokens
from ._values import as_field

if TYPE_CHECKING:
    import pyarrow as pa

FOREVER = float("inf")
#: The most that `csv` can be told to allow, on every platform.
LONGEST_FIELD = 2**31 - 1
#: The columns of the rings job's inputs.
INPUTS = {
    "links": ("from", "to", "delta"),
    "sightings": ("from", "to", "until"),
    KEYED_LINKS: KEYED_COLUMNS,
    "unlinks": ("from", "to"),
    "pair_changes": ("op", "from", "to", "until"),
    "flags": ("account", "value"),
    "ignored": ("account", "value"),
    "hub_limits": ("kind", "max_degree"),
}
#: Those that hold accounts.
ID_COLUMNS = ("from", "to", "account")

#: An account: a number, or a string in a cluster with text ids.
Id = int | str


class Receipt(int):
    """The number of the epoch that holds a batch, with that batch's id."""

    #: What to send the same rows under, if the cluster ever has to be salvaged.
    batch_id: BatchId
    #: What became of the events, if the rows were those.
    counts: dict[str, Any] | None = None


@dataclass(frozen=True)
class Ring:
    """A ring as of one announced epoch."""

    #: The account that names it, which is its smallest if ids are numbers.
    id: Id
    size: int
    epoch: int
    #: When that epoch closed.
    closed_at: datetime | None = field(default=None, compare=False, repr=False)
    #: How many of its accounts are flagged.
    flagged: int = 0
    #: How many are of each kind, if the cluster's ids have kinds.
    kinds: dict[str, int] = field(default_factory=dict, compare=False, repr=False)
    #: "ignored" or "over_limit", if that is why the account that was asked about is alone.
    muted: str | None = field(default=None, compare=False, repr=False)


class Client:
    """A connection to a cluster through any of its nodes. Threads and processes may share it.

    A request moves to another node when one fails or falls silent, which takes at most `quiet`
    seconds, and gives up after `stall_timeout` seconds without progress. Batches go at the rate
    that the cluster can take.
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
        #: The cluster's tokens and its audit log.
        self.tokens = Tokens(self._nodes)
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
        columns: Sequence[str] | None = None,
        ignore: Collection[str] = (),
        allow_ids: Collection[str] = (),
        events: Events | None = None,
    ) -> Receipt:
        """Send one batch until it is acknowledged, and return the epoch that holds it.

        `rows` is tuples, dicts, or a pandas, polars or Arrow table. With `epoch`, they join that
        epoch or none. Give a `batch_id` of your own to make it safe to send them again after this
        program has crashed. Raises `Refused` or `Unknown`, or `ValueError` if the rows are plainly
        not those that were first sent under `batch_id`.

        `columns` is needed only for an input of your own job. A row is refused if another of its
        columns marks it as deleted, unless you `ignore` that column. So is an id that looks like a
        missing value or a rounded number, unless it is among the `allow_ids`. With `events`, the rows
        are dicts or a table of any shape, and go to ``sightings`` as that says.

        A table of over 32 MiB is checked whole, and then sent as several batches, which may join
        several epochs. The last of those is returned. Only if `epoch` closes between two of them
        is that a later one, and `epoch` then says `loading`.

        Whatever interrupts the call, such as a `KeyboardInterrupt`, is given a `batch_id` as
        `Unknown` is. That is `None` if the batch had no id yet, and so was not sent.
        """
        handled, session, counts = sys.exc_info()[1], None, None
        try:
            input = "sightings" if events and input == "links" else input
            names, ids = columns or INPUTS.get(input, INPUTS["links"]), ID_COLUMNS if input in INPUTS else ()
            is_carried = isinstance(batch_id, SentId) and batch_id.content is not None
            reading, vouched = _sources.begin(rows, input, is_carried), (_listed(ignore), _listed(allow_ids))
            content = encode_events(rows, events, *vouched) if events else encode(rows, names, ids, *vouched)
            content = reading.finish(content)
            if batch_id:
                content = self._doubts.recall(input, batch_id, content)
            if not (batch_id and self._doubts.has(input, batch_id)):
                counts = _pieces.check(self._nodes, input, content.shown or content.pieces)
            if not batch_id:
                session = self._session(input)
                batch_id = session.next_batch_id()
            doubt, sent_at = self._doubts.begin(input, batch_id, epoch, content), time.monotonic()
            batch_id = sent_id(input, batch_id, doubt, content)
            _sources.let_rows_go(rows)
            receipt = self._put(batch_id, epoch, content)
            receipt.counts = counts or receipt.counts
            _sources.forget(rows, content)
            if session:
                session.note_acknowledgement(sent_at, receipt)
            return receipt
        except Refused:
            _sources.note_refusal(rows)
            raise
        except BaseException as error:
            # This makes no call, at which a second signal could be handled.
            error.__dict__["batch_id"] = batch_id
            # `threading` fails in its turn if it is interrupted while it takes a lock.
            first = error.__context__
            if isinstance(error, RuntimeError) and first and first is not handled and is_interruption(first):
                first.__dict__["batch_id"] = batch_id
                raise first from None
            raise

    def send_keyed(
        self,
        rows: Rows,
        *,
        source: str,
        key: str | Sequence[str],
        version: str | None = None,
        replace: bool = False,
        ignore: Collection[str] = (),
        allow_ids: Collection[str] = (),
    ) -> Receipt:
        """Send a list of dicts, or a table, in which each `key` keeps its latest link, as ``load --key`` does.

        They have the columns ``from`` and ``to``, and may have ``op`` and ``until``. The greatest `version` wins,
        or with none the last row of the last call. With `replace`, the `source`'s other keys are then removed.
        After any failure, just call it again.
        """
        rows, ignore, allow_ids = whole(rows, replace), _listed(ignore), _listed(allow_ids)
        keys = keying(self._nodes, source, key, version, replace, ignore).checked(self._nodes, rows, allow_ids)
        keys.claim_times(self._nodes, rows, replace)
        receipt = self.send(keys.rows(rows), input=KEYED_LINKS, ignore=ignore, allow_ids=allow_ids)
        try:
            keys.remember(self._nodes)
            return self.send([keys.floor()], input=KEYED_LINKS) if replace else receipt
        except Refused as error:
            raise Unknown(Error(f"the rows are saved, but the old ones remain: {error}"), receipt.batch_id) from error

    def count_events(
        self, rows: Rows, events: Events, *, ignore: Collection[str] = (), allow_ids: Collection[str] = ()
    ) -> dict[str, Any] | None:
        """A dry run of `send`: it raises the same `Refused`, or returns the same `counts`, and applies nothing."""
        with _sources.dry_run(rows) as reading:
            content = reading.finish(encode_events(rows, events, _listed(ignore), _listed(allow_ids)))
        return _pieces.check(self._nodes, "sightings", content.pieces or [content])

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

    def _put(self, batch_id: SentId, epoch: int | None, content: Content) -> Receipt:
        input = batch_id.input
        table = _pieces.LargeTable(self._nodes, batch_id, content) if content.pieces else None
        try:
            if table:
                table.take_id(epoch)
            else:
                receipt = Receipt(acknowledged := put(self._nodes, input, batch_id, epoch, content))
                receipt.counts = acknowledged.counts
        except Error as error:
            raise self._failure(error, batch_id, epoch) from error
        if table:
            try:
                joined = table.send(epoch)
            except Error as error:
                raise Unknown(Error(f"only part of the table may be applied: {error}"), batch_id) from error
            if joined is None:
                closed = Rejected(409, "epoch-closed", f"epoch {epoch} closed without any of this table")
                raise self._failure(closed, batch_id, epoch) from closed
            receipt = Receipt(joined)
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

        To replay history, give its time as `at`, with its zone. "now" ends a replay.
        """
        query = f"?part={part[0]}/{part[1]}" if part else ""
        if at is not None:
            as_field(at)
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
        if start is None:
            # The stream opens only at the first `next`, and must not miss what the caller does before that.
            status = self.status()
            start = max(status["announced_epoch"] or 0, status["job_since"])
        return self._history.follow(start, after, FOREVER)

    def wait_for(self, epoch: int, *, timeout: float = FOREVER) -> Announcement:
        """Wait until `epoch` is final. Raises `Unavailable` after about `timeout` seconds."""
        until = time.monotonic() + timeout
        with closing(self._history.follow(epoch, None, until)) as announcements:
            for announcement in announcements:
                return announcement
        raise Unavailable(f"epoch {epoch} was not announced in {timeout} s; has it been closed?")

    def alerts(
        self, start: int | None = None, *, after: str | None = None, max_size: int | None = None
    ) -> Iterator[_alerts.Alerts]:
        """The alerts of each epoch that `announcements` would give, even if it has none.

        With `max_size`, those that concern only larger rings are left out.
        """
        heard = self.announcements(start, after=after)
        return (_alerts.of_epoch(self._nodes, announcement, max_size) for announcement in heard)

    def ring(self, account: Id, epoch: int | None = None) -> Ring:
        """An account's ring as of an announced epoch, by default the latest."""
        found = self.get(f"/v1/accounts/{escaped(account)}{_at(epoch)}")
        [ring], closed_at = _ids(found, [found["ring"]]), parse_time(found.get("closed_at"))
        counts = found.get("flagged", 0), found.get("kinds", {})
        return Ring(ring, found["size"], found["epoch"], closed_at, *counts, found.get("muted"))

    def members(self, ring: Ring, *, kind: str | None = None) -> Iterator[Id]:
        """The accounts in a ring, or those of one `kind`, as of the epoch of its look-up."""
        path = f"/v1/rings/{escaped(ring.id)}/members"
        path = with_query(path, epoch=ring.epoch, limit=LARGEST_PAGE, kind=kind)
        page = self.get(path)
        yield from _ids(page, page["members"])
        while page.get("next") is not None:
            page = self.get(f"{path}&after={page['next']}")
            yield from _ids(page, page["members"])

    def lookup(
        self,
        accounts: Iterable[Id],
        epoch: int | None = None,
        *,
        assuming: Iterable[tuple[Id, Id]] = (),
        allow_ids: Collection[str] = (),
    ) -> "pa.Table":
        """``account, ring, size, flagged, muted`` for any number of accounts, in order, as of one epoch.

        With `assuming`, the answer is as if up to 100 more links existed. Nothing is stored. Their ids are judged as
        those of `send` are.
        """
        return _lists.lookup(self._nodes, accounts, epoch, assuming, _listed(allow_ids))

    def rings(
        self,
        epoch: int | None = None,
        *,
        min_size: int = 2,
        max_size: int | None = None,
        flagged: bool = False,
        limit: int | None = None,
    ) -> "pa.Table":
        """``ring, size, flagged`` for the rings of those sizes, or the first `limit`, largest first.

        With `flagged`, only those that have a flagged member are listed, and `min_size` may be 1.
        """
        filters = {"min_size": min_size, "max_size": max_size, "flagged": "true" if flagged else None}
        return _lists.pages(self._nodes, "/v1/rings", epoch, limit, **filters)

    def hubs(self, epoch: int | None = None) -> "pa.Table":
        """``account, degree, connects`` for the 100 accounts with the most links."""
        return _lists.table(self._nodes.request("GET", f"/v1/hubs{_at(epoch)}").data, "hubs")

    def links(self, of: Id | Ring, epoch: int | None = None) -> "pa.Table":
        """``from, to, sum, until, keys`` for an account's links, or all of a ring's, as of its epoch."""
        place = "rings" if isinstance(of, Ring) else "accounts"
        account, epoch = _account_and_epoch(of, epoch)
        return _lists.pages(self._nodes, f"/v1/{place}/{account}/links", epoch)

    def path(self, start: Id, end: Id, epoch: int | None = None) -> list[Id] | None:
        """A shortest path, with both its ends, or None if they are in different rings."""
        return self._path({"from": spelled(start), "to": spelled(end), "epoch": epoch})

    def path_to_flagged(self, start: Id, epoch: int | None = None) -> list[Id] | None:
        """A shortest path to any flagged account, or None if the ring has none."""
        return self._path({"from": spelled(start), "to_flagged": "true", "epoch": epoch})

    def _path(self, query: dict[str, object]) -> list[Id] | None:
        found = self.get(with_query("/v1/paths", **query))
        return None if found["path"] is None else _ids(found, found["path"])

    def evidence(self, of: Id | Ring, epoch: int | None = None) -> dict[str, Any]:
        """A ring's members, flags and links, as a document for `json.dump`. Its ids are strings."""
        account, epoch = _account_and_epoch(of, epoch)
        return dict(self.get(f"/v1/rings/{account}/evidence{_at(epoch)}"))

    def export(self, name: str, epoch: int | None = None, *, key: int | str | None = None) -> "pa.Table":
        """One whole output, such as ``rings`` or ``links``. It is mapped from a temporary file.

        With `key`, a collection gives only the rows that have it in their first column.
        """
        return _outputs.snapshot(self._nodes, name, epoch, key).rows

    def follow(
        self, name: str = "rings", *, after: tuple[int, str] | None = None
    ) -> Iterator[_outputs.Update]:
        """A snapshot of an output that has a feed, and then every epoch's changes.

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


def _listed(words: Collection[str]) -> Collection[str]:
    return [words] if isinstance(words, str) else words


def _ids(reply: dict[str, Any], ids: list[str]) -> list[Id]:
    """Only a cluster with text ids says what its ids are."""
    return list(ids if "ids" in reply else map(int, ids))


def _account_and_epoch(of: Id | Ring, epoch: int | None) -> tuple[str, int | None]:
    if not isinstance(of, Ring):
        return escaped(of), epoch
    if epoch not in (None, of.epoch):
        raise ValueError(f"this ring is of epoch {of.epoch}; look it up as of epoch {epoch}")
    return escaped(of.id), of.epoch


def _at(epoch: int | None) -> str:
    return "" if epoch is None else f"?epoch={epoch}"
