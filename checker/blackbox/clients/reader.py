"""Reads status, look-ups, the feed and old announcements, out to the edge of what is retained."""

from collections.abc import Callable

from .. import accounts
from ..record import Exchange
from .connection import Request
from .session import PROMISED, Session, wait_until
from .subscriber import follow

#: Longer than a node waits for its workers, so that we see what it says then.
_TIMEOUT = 8


class Reader:
    """Asks one node only, one thing at a time, so its answers must never go back in time."""

    def __init__(self, session: Session, node: int) -> None:
        self._session, self._node = session, node
        self._random = session.random(f"reader {node}")
        self._caller = session.caller(_TIMEOUT)

    def run(self) -> None:
        reads: list[Callable[[], bool]]
        reads = [self._status, self._account, self._members, self._feed, self._announcements]
        while not self._session.stop_reading.wait(0.1):
            if self._session.announced >= self._session.first_feed:
                self._random.choices(reads, [4, 8, 2, 1, 1])[0]()
        # Whatever happened, a node that is still there must end up serving everything.
        if self._session.target.probe(self._node, "/healthz") is not None:
            all(wait_until(read, PROMISED) for read in reads)

    def _status(self) -> bool:
        return self._get("status", {}, "/v1/status").status == 200

    def _account(self) -> bool:
        account = self._random.choice(accounts.POOL)
        epoch = self._random.choice([None, self._session.announced + 1, *[self._past(20)] * 2])
        path = f"/v1/accounts/{account}" + ("" if epoch is None else f"?epoch={epoch}")
        return self._get("account", {"account": account, "epoch": epoch}, path).status == 200

    def _members(self) -> bool:
        account = self._random.choice([*accounts.POOL, *accounts.EXTREMES])
        epoch, limit, after = self._past(20), self._random.choice([7, 1000]), None
        while True:
            path = f"/v1/rings/{account}/members?epoch={epoch}&limit={limit}"
            ask = {"account": account, "epoch": epoch, "limit": limit, "after": after}
            page = self._get("members", ask, path + (f"&after={after}" if after else ""))
            if (after := page.field("next")) is None:
                return page.status == 200

    def _feed(self) -> bool:
        epoch = max(self._past(300), self._session.first_feed)
        return self._caller.call(self._node, _feed(epoch)).status == 200

    def _announcements(self) -> bool:
        epoch = self._past(300)
        epochs = range(epoch, min(epoch + 20, self._session.announced + 1))
        last = follow(self._session, self._caller, self._node, epochs)
        return last is not None and last.data["epoch"] + 1 >= epochs.stop

    def _past(self, retained: int) -> int:
        """An announced epoch: the newest, any retained, or one about to be forgotten or just so."""
        edge = retained + self._random.randint(-4, 2)
        age = self._random.choice([0, self._random.randrange(retained), edge])
        return max(0, self._session.announced - age)

    def _get(self, kind: str, ask: dict[str, object], path: str) -> Exchange:
        return self._caller.call(self._node, Request(kind, ask, "GET", path))


def follow_feed(session: Session) -> None:
    """Reads the changes of every epoch as soon as it is announced, from any node."""
    random, caller = session.random("feed"), session.caller(_TIMEOUT)
    node, epoch = 0, session.first_feed
    while not session.stop_reading.wait(0.02):
        while epoch <= session.announced:
            if caller.call(node, _feed(epoch)).status not in (200, 410):
                node = random.randrange(session.run.nodes)
                break
            session.feed_read = epoch
            epoch += 1


def _feed(epoch: int) -> Request:
    return Request("feed", {"epoch": epoch}, "GET", f"/v1/epochs/{epoch}/changes", parse=_our_rows)


def _our_rows(body: bytes) -> list[list[str]]:
    """The header, and every row that names one of our accounts."""
    header, *rows = body.splitlines()
    return [row.decode().split(",") for row in [header, *filter(accounts.OURS.search, rows)]]
