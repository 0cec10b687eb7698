"""What can go wrong, and for a batch, what that says about its fate."""


class Error(Exception):
    """Any failure of a request."""

    #: Whether some attempt at the request may have taken effect.
    in_doubt: bool = True


class Rejected(Error):
    """A node said no, and asking again would not help."""

    def __init__(self, status: int, code: str, detail: str) -> None:
        super().__init__(f"{detail} (HTTP {status})")
        self.status = status
        #: The kind of problem, such as ``epoch-closed`` or ``gone``.
        self.code = code


class Unavailable(Error):
    """No node gave an answer in time."""


class ClusterChanged(Error):
    """A different cluster now answers at these addresses, and knows nothing of what was sent."""


class Refused(Error):
    """Nothing that this call sent was applied, or ever will be."""

    in_doubt = False


class Unknown(Error):
    """The batch may or may not be applied. To find out, send it again with ``batch_id``."""

    def __init__(self, cause: Error, batch_id: tuple[str, int]) -> None:
        super().__init__(f"the fate of batch {batch_id} is unknown: {cause}")
        self.batch_id = batch_id
