"""Batch ids that the client makes up, and that leave nothing in the cluster once forgotten.

The cluster ends a session that has sent nothing for 300 epochs, and can then never say whether a
batch of it was applied. So the client must leave a session before it ends, and cannot do so after.
"""

import itertools
import time
import uuid

#: A new session costs a single request, so one that has been idle for this long is left.
IDLE_SECONDS = 10.0
#: So is one whose last batch is this many epochs old.
IDLE_EPOCHS = 100
#: Each close is a commit, so the epochs that a session lasts for take longer than this.
SHORTEST_LIFE = 0.25
PREFIX = "session~"


def is_made_up(producer: str) -> bool:
    """Whether a client made this name up, so that a caller who knows it has sent under it."""
    return producer.startswith(PREFIX)


class Session:
    """A producer for one input, whose name holds the epoch and the cluster in which it began."""

    def __init__(self, began: int, cluster: str) -> None:
        self.name = f"{PREFIX}{began}~{cluster}~{uuid.uuid4().hex}"
        self._sequences = itertools.count()
        self._alive_at = time.monotonic()
        self._last_epoch = began

    def next_batch_id(self) -> tuple[str, int]:
        return self.name, next(self._sequences)

    def note_acknowledgement(self, sent_at: float, epoch: int) -> None:
        self._alive_at = max(self._alive_at, sent_at)
        self._last_epoch = max(self._last_epoch, epoch)

    def may_have_ended(self) -> bool:
        return time.monotonic() - self._alive_at >= IDLE_SECONDS

    def is_fresh(self) -> bool:
        """Whether it has not ended, however fast the epochs close."""
        return time.monotonic() - self._alive_at < SHORTEST_LIFE

    def is_old_in(self, epoch: int) -> bool:
        return epoch >= self._last_epoch + IDLE_EPOCHS
