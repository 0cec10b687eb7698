"""What can go wrong, and for a batch, what that says about its fate."""

from typing import Any


class Error(Exception):
    """Any failure of a request."""

    #: Whether some attempt at the request may have taken effect.
    in_doubt: bool = True

    def __reduce__(self) -> tuple[Any, ...]:
        # By default `__init__` would be given the message, and a pool of processes hangs if it fails.
        return Exception.__new__, (type(self), *self.args), vars(self)


class Rejected(Error):
    """A node said no, and asking again would not help."""

    #: For a producer's highest forgotten id: whether it was applied with the rows that were sent.
    same_rows: bool | None = None

    def __init__(self, status: int, code: str, detail: str) -> None:
        super().__init__(f"{detail} (HTTP {status})")
        self.status = status
        #: The kind of problem, such as ``epoch-closed`` or ``gone``.
        self.code = code


class Unavailable(Error):
    """No node gave an answer in time."""


class ClusterChanged(Error):
    """A different cluster now answers at these addresses, and knows nothing of what was sent."""


class HistoryChanged(Error):
    """The cluster no longer stands by an announcement that this client has heard."""

    def __init__(self, epoch: int) -> None:
        super().__init__(
            f"the cluster's history does not hold epoch {epoch} as it was announced; it may have "
            "been restored from a copy, or its job changed without a checkpoint, so discard what "
            "was taken from it, and start again"
        )
        #: The epoch that was compared. The two histories may have parted before it.
        self.epoch = epoch


class Refused(Error):
    """Nothing that this call sent, or an earlier one left unknown, was applied or ever will be."""

    in_doubt = False


class Unknown(Error):
    """The batch may or may not be applied. To find out, send it again with ``batch_id``."""

    def __init__(self, cause: Error, batch_id: tuple[str, int]) -> None:
        super().__init__(f"the fate of batch {batch_id} is unknown: {cause}")
        self.batch_id = batch_id
