"""Batch ids that the client makes up, and that leave nothing in the cluster once forgotten."""

import itertools
import time
import uuid

#: The cluster ends a session that has sent nothing for 300 epochs. A new one costs a single
#: request, so the client takes one long before that can happen at any usual pace of epochs.
IDLE_SECONDS = 10.0


class Session:
    """A producer for one input, whose name holds the epoch that was open when it began."""

    def __init__(self, began: int) -> None:
        self._name = f"session~{began}~{uuid.uuid4().hex}"
        self._sequences = itertools.count()
        self._alive_at = time.monotonic()

    def next_batch_id(self) -> tuple[str, int]:
        return self._name, next(self._sequences)

    def note_acknowledgement(self) -> None:
        self._alive_at = time.monotonic()

    def may_have_ended(self) -> bool:
        return time.monotonic() - self._alive_at >= IDLE_SECONDS
