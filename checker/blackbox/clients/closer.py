"""Closes epochs on a fixed schedule, whatever the cluster is going through."""

import time
from collections.abc import Callable

from .. import accounts
from ..record import AWAITED, Batch, Exchange, now
from .connection import Request
from .producer import put
from .session import Session


class Closer:
    """Takes turns among the three ways to close. After a stall, overdue epochs come at once."""

    def __init__(self, session: Session, period: float) -> None:
        self._session, self._period = session, period
        self._random, self._caller = session.random("closer"), session.caller(timeout=1)
        self._node = 0

    def run(self) -> None:
        ways = [self._close_plainly, self._close_after_batches, self._close_by_votes]
        self._close_plainly(0)
        epoch = 1
        while not self._session.stop_reading.wait(self._until_due(epoch)):
            if self._session.started:
                ways[epoch % 3](epoch)
                epoch += 1

    def _until_due(self, epoch: int) -> float:
        started = self._session.started
        return started + epoch * self._period - now() if started else 0.01

    def _close_plainly(self, epoch: int, part: str | None = None, after: str | None = None) -> None:
        self._insist(lambda node: self._caller.call(node, _close(epoch, part, after)))

    def _close_by_votes(self, epoch: int) -> None:
        self._close_plainly(epoch, part="1/2")
        self._close_plainly(epoch, part="0/2")

    def _close_after_batches(self, epoch: int) -> None:
        """The close goes first, and must wait for both batches."""
        if self._session.stop_sending.is_set():
            return self._close_plainly(epoch)
        self._session.use(epoch)
        self._close_plainly(epoch, after=f"links/{AWAITED}/2")
        for _ in range(2):
            number = next(self._session.numbers)
            batch = Batch(number, AWAITED, number, epoch, list(accounts.marker_rows(number, 1)))
            self._session.recorder.note(batch)
            self._insist(lambda node: put(self._caller, node, batch))

    def _insist(self, attempt: Callable[[int], Exchange]) -> None:
        while not self._session.stop_reading.is_set():
            exchange = attempt(self._node)
            settled = exchange.status == 200 or exchange.field("code") == "epoch-closed"
            if not settled or self._random.random() < 0.1:
                self._node = self._random.randrange(self._session.run.nodes)
            if settled:
                return
            time.sleep(0.05)


def close_needlessly(session: Session) -> None:
    """Closing an epoch again, or one far ahead, must change nothing."""
    random, caller = session.random("needless"), session.caller(timeout=2)
    while not session.stop_reading.wait(0.5):
        if session.announced >= 0:
            epoch = session.announced + random.choice([0, 10**6])
            caller.call(random.randrange(session.run.nodes), _close(epoch, None, None))


def _close(epoch: int, part: str | None, after: str | None) -> Request:
    query = f"?part={part}" if part else f"?after={after}" if after else ""
    ask = {"epoch": epoch, "part": part, "after": after}
    return Request("close", ask, "POST", f"/v1/epochs/{epoch}/close{query}", role="write")
