"""What the clients of one run share."""

import itertools
import random
import threading
import time
from collections.abc import Callable

from ..record import Recorder, Run, now
from .connection import Caller, Target

#: Promise 5's limit, in seconds. The clients wait longer, so that the record shows by how much.
PROMISED = 30
TIMEOUT = 2 * PROMISED


class Session:
    """The little that clients tell each other, so as to ask about epochs that exist."""

    def __init__(self, run: Run, target: Target, recorder: Recorder, loaded: bool) -> None:
        self.run, self.target, self.recorder = run, target, recorder
        #: Epoch 0's feed is the load's whole graph, which is too much to read again and again.
        self.first_feed = 1 if loaded else 0
        self.announced = -1
        self.feed_read = -1
        self.alerts_read = -1
        #: When epoch 0's announcement arrived. Epoch E is due E periods later.
        self.started: float | None = None
        #: The last epoch that a batch asked for or was put in.
        self.last_epoch_used = 0
        #: When some unpinned batch that has since been acknowledged was first sent.
        self.input_worked = 0.0
        self.stop_sending = threading.Event()
        self.stop_reading = threading.Event()
        self.numbers = itertools.count()
        self._lock = threading.Lock()

    def caller(self, timeout: float) -> Caller:
        return Caller(self.target, self.recorder, timeout)

    def random(self, name: str) -> random.Random:
        return random.Random(f"{self.run.seed} {name}")

    def hear(self, epoch: int) -> None:
        with self._lock:
            self.started = self.started or now()
            self.announced = max(self.announced, epoch)

    def use(self, epoch: int) -> None:
        with self._lock:
            self.last_epoch_used = max(self.last_epoch_used, epoch)

    def is_on_time(self) -> bool:
        """Whether the latest epoch that is due has been announced."""
        if not self.started or not self.run.period:
            return True
        return self.announced >= int((now() - self.started) / self.run.period)

    def await_backlog(self) -> bool:
        """Waits for the announcement of the next epoch that is due, and for input to work."""
        epoch, since = self.announced + 2, now()
        if self.started and self.run.period:
            epoch = int((since - self.started) / self.run.period) + 1
        return wait_until(lambda: self.announced >= epoch and self.input_worked > since)


def wait_until(done: Callable[[], object], timeout: float = TIMEOUT) -> bool:
    deadline = now() + timeout
    while not done():
        if now() > deadline:
            return False
        time.sleep(0.05)
    return True
