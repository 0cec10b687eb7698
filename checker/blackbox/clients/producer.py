"""A producer: sends batches, good and bad, and settles each unknown as the documents say."""

import threading
import time
from collections import deque
from dataclasses import replace

from .. import accounts, inputs
from ..record import Batch, Exchange, Row, now
from .connection import Caller, Request
from .session import TIMEOUT, Session

_POOL_LINKS = 900


class Producer:
    """Prefers its `home` node, so that every node is offered input all through every fault."""

    def __init__(self, session: Session, home: int) -> None:
        self._session, self._home = session, home
        self._name = f"checker-{home}"
        self._random = session.random(self._name)
        self._caller, self._racer = session.caller(timeout=2), session.caller(timeout=2)
        self._sent = 0
        self._links: list[tuple[int, int]] = []
        self._settled: list[Batch] = []
        #: Acknowledged batches, with their epochs, whose marker links are still there.
        self._marked: deque[tuple[int, int]] = deque()

    def run(self) -> None:
        actions = [self._send_new, self._resend, self._send_flawed]
        while not self._session.stop_sending.wait(self._random.uniform(0, 0.3)):
            self._random.choices(actions, [16, 3, 1])[0]()

    def _send_new(self) -> None:
        retired = self._retire_markers()
        rows = [row for _, old in retired for row in accounts.marker_rows(old, -1)]
        batch = self._new_batch(rows + self._churn(), self._pin())
        self._session.recorder.note(batch)
        sent, last = now(), self._settle(batch)
        if last.status == 200:
            if batch.pin is None:
                self._session.input_worked = sent
            self._session.use(last.reply["epoch"])
            self._marked.append((last.reply["epoch"], batch.number))
        else:
            self._marked.extend(retired)
        if last.status == 200 or last.field("code") == "epoch-closed":
            self._settled.append(batch)

    def _settle(self, batch: Batch) -> Exchange:
        """A batch whose only attempt was refused is dropped, so it must never turn up."""
        racing = self._random.random() < 0.1
        race = threading.Thread(target=put, args=(self._racer, self._any_node(), batch))
        if racing:
            race.start()
        last = put(self._caller, self._usual_node(), batch)
        if racing:
            race.join()
        elif last.field("outcome") == "refused":
            return last
        deadline = now() + 3 * TIMEOUT
        while last.status != 200 and last.field("code") != "epoch-closed" and now() < deadline:
            time.sleep(0.1)
            last = put(self._caller, self._any_node(), batch)
        return last

    def _resend(self) -> None:
        if self._settled:
            batches = self._random.choice([self._settled, self._settled[-5:]])
            put(self._caller, self._any_node(), self._random.choice(batches))

    def _send_flawed(self) -> None:
        batch = self._new_batch([], None)
        batch.flaw = self._random.choice(["bad-row", "cut-short", "other-rows", "read-token"])
        if batch.flaw == "bad-row":
            batch.rows.insert(1, (accounts.POOL[0], accounts.POOL[1], 3))
        elif batch.flaw == "other-rows":
            acknowledged = [old for old in self._settled[-9:] if old.pin is None]
            if not acknowledged:
                return
            batch = replace(batch, sequence=acknowledged[0].sequence)
        elif batch.flaw == "read-token" and not self._session.target.credentials:
            return
        self._session.recorder.note(batch)
        put(self._caller, self._usual_node(), batch)

    def _new_batch(self, rows: list[Row], pin: int | None) -> Batch:
        number = next(self._session.numbers)
        first, last = accounts.marker_rows(number, 1)
        self._sent += 1
        sequence = 3 * (self._sent ^ 1)  # Sequences may skip, and arrive out of order.
        return Batch(number, self._name, sequence, pin, [first, *rows, last])

    def _pin(self) -> int | None:
        """Mostly around the open epoch, to race with its close; at times near the limit ahead."""
        if self._random.random() < 0.5:
            return None
        pin = max(0, self._session.announced + self._random.choice([0, 1, 1, 1, 2, 2, 5, 21, 22]))
        self._session.use(pin)
        return pin

    def _retire_markers(self) -> list[tuple[int, int]]:
        """Only once their epoch is announced, so that they were in at least one output."""
        old = [entry for entry in self._marked if entry[0] < self._session.announced][:8]
        for entry in old:
            self._marked.remove(entry)
        return old

    def _churn(self) -> list[Row]:
        """Links between near neighbours make long chains. Sums pass zero both ways."""
        rows = []
        for _ in range(self._random.randrange(6)):
            if len(self._links) > _POOL_LINKS / self._session.run.nodes:
                a, b = self._links.pop(self._random.randrange(len(self._links)))
                rows.append((b, a, -1))
            place = self._random.randrange(len(accounts.POOL))
            a, b = _shuffled(place), _shuffled(place + self._random.choice([0, 1, 1, 1, 2, 3]))
            if self._random.random() < 0.005:
                b = self._random.choice(accounts.EXTREMES)
            self._links.append((a, b))
            rows.append((a, b, 1))
        return rows

    def _usual_node(self) -> int:
        return self._home if self._random.random() < 0.7 else self._any_node()

    def _any_node(self) -> int:
        return self._random.randrange(self._session.run.nodes)


def _shuffled(place: int) -> int:
    return accounts.POOL[place * 277 % len(accounts.POOL)]


def put(caller: Caller, node: int, batch: Batch) -> Exchange:
    """One attempt, which acts out the batch's flaw if it has one."""
    path = f"/v1/inputs/{batch.input}/batches/{batch.producer}/{batch.sequence}"
    path += "" if batch.pin is None else f"?epoch={batch.pin}"
    rows = (inputs.line(batch.input, row) for row in batch.rows)
    lines = [f"{line}\n" for line in [inputs.HEADERS[batch.input], *rows]]
    request = Request("put", {"batch": batch.number}, "PUT", path)
    request.withheld = len(lines.pop()) if batch.flaw == "cut-short" else 0
    request.body = "".join(lines).encode()
    request.role = "read" if batch.flaw == "read-token" else "write"
    request.headers = {"Content-Type": "text/csv"}
    return caller.call(node, request)
