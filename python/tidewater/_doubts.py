"""Batches whose fate is unknown. It stays unknown, over any number of calls, until it is settled.

A refusal speaks only for its own attempt. So a call is `Refused` only if no call with that id can
have taken effect, or if the cluster says that every epoch which they could join closed without it.
"""

import math
from dataclasses import dataclass, replace

from ._process import PerProcess, new_lock
from ._rows import Content
from ._session import is_made_up

#: A producer's name, and a sequence that it has used for nothing else.
BatchId = tuple[str, int]


@dataclass(frozen=True)
class Doubt:
    """What is known of the calls that have sent one id."""

    has_rows: bool
    #: The last epoch that one of them may yet join.
    last_epoch: float = -math.inf
    #: How many of them are not known to be harmless.
    calls: int = 1


class SentId(tuple[str, int]):
    """An id that a call gave back. It takes what that call knew to any client that resends it."""

    input: str
    doubt: Doubt
    #: Kept while the batch's fate is unknown, since an iterator gives its rows only once.
    content: Content | None


def sent_id(input: str, batch_id: BatchId, doubt: Doubt, content: Content | None) -> SentId:
    sent = SentId(batch_id)
    sent.input, sent.doubt, sent.content = input, doubt, content
    return sent


class Doubts:
    """The ids that one client has sent, and that have not been settled."""

    def __init__(self) -> None:
        self._doubts: dict[tuple[str, str, int], Doubt] = {}
        self._lock = PerProcess(new_lock)

    def recall(self, input: str, batch_id: BatchId, content: Content) -> Content:
        """Take up what is known of an id that the caller gave, and return what to send under it."""
        doubt = Doubt(content.has_rows) if is_made_up(batch_id[0]) else None
        if isinstance(batch_id, SentId):
            doubt, first = batch_id.doubt, batch_id.content or content
            if input != batch_id.input or (content.has_rows and content != first):
                raise ValueError(
                    f"batch {batch_id} must be sent again with the same rows, columns and input"
                )
            content = first
        with self._lock.get():
            known = self._doubts.get((input, *batch_id))
            if not content.has_rows and any(it and it.has_rows for it in (known, doubt)):
                raise ValueError(
                    f"batch {batch_id} had rows, and now has none; an iterator gives them only once"
                )
            if doubt:
                self._add(input, batch_id, doubt)
        return content

    def begin(self, input: str, batch_id: BatchId, epoch: int | None, content: Content) -> Doubt:
        """A call is about to send this id. It is in doubt from now, however that call ends."""
        doubt = Doubt(content.has_rows, math.inf if epoch is None else epoch)
        with self._lock.get():
            return self._add(input, batch_id, doubt)

    def has(self, input: str, batch_id: BatchId) -> bool:
        with self._lock.get():
            return (input, *batch_id) in self._doubts

    def settle(self, input: str, batch_id: BatchId) -> None:
        with self._lock.get():
            self._doubts.pop((input, *batch_id), None)

    def rule_out_call(self, input: str, batch_id: BatchId) -> bool:
        """One call had no effect. Says whether that is now so of them all."""
        with self._lock.get():
            # If there is none, another thread has had the batch acknowledged.
            doubt = self._doubts.pop((input, *batch_id), None)
            if doubt and doubt.calls > 1:
                self._doubts[(input, *batch_id)] = replace(doubt, calls=doubt.calls - 1)
            return doubt is not None and doubt.calls == 1

    def rule_out_epoch(self, input: str, batch_id: BatchId, closed: int) -> bool:
        """An epoch has closed without this id. Says whether no call can join a later one."""
        with self._lock.get():
            doubt = self._doubts.get((input, *batch_id))
            if doubt and doubt.last_epoch > closed:
                return False
            self._doubts.pop((input, *batch_id), None)
            return True

    def _add(self, input: str, batch_id: BatchId, doubt: Doubt) -> Doubt:
        if known := self._doubts.get((input, *batch_id)):
            last_epoch = max(known.last_epoch, doubt.last_epoch)
            doubt = Doubt(known.has_rows or doubt.has_rows, last_epoch, known.calls + doubt.calls)
        self._doubts[(input, *batch_id)] = doubt
        return doubt
