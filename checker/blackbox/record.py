"""The record: everything that clients sent and got back, one JSON object to a line.

It holds observations and no judgements. All times are seconds on the recording machine's clock.
"""

import gzip
import json
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Row = tuple[int, int, int]
NO_REPLY = 0
#: The producer whose batches a close with `after` waits for.
AWAITED = "checker-awaited"

_CLOCK_OFFSET = time.time() - time.monotonic()


def now() -> float:
    """Unix time that never steps, so that other tools' fault times can be set beside it."""
    return round(time.monotonic() + _CLOCK_OFFSET, 6)


@dataclass
class Run:
    """How the run was set up. Without a `period`, the cluster closes epochs on its own timer."""

    nodes: int
    seed: int
    period: float | None
    #: Whether the inputs other than links were used, and alerts followed.
    fraud: bool = False


@dataclass
class Load:
    """`tidewater bench` ran beside us with these workload flags, and began with this line."""

    flags: list[str]
    header: dict[str, Any]


@dataclass
class Batch:
    """A batch, noted before it is first sent. One with a `flaw` must never be applied."""

    number: int
    producer: str
    sequence: int
    pin: int | None
    rows: list[Row]
    flaw: str | None = None
    input: str = "links"


@dataclass
class Exchange:
    """One request and its whole reply. A reply that broke off has the status `NO_REPLY`."""

    kind: str
    node: int
    ask: dict[str, Any]
    sent: float
    received: float
    status: int
    cluster: str | None = None
    reply: Any = None

    def field(self, name: str) -> Any:
        """A field of a JSON reply, or None."""
        return self.reply.get(name) if isinstance(self.reply, dict) else None


@dataclass
class Announcement:
    """An event as it arrived. `stream` names the `subscribe` exchange that it belongs to."""

    stream: int
    node: int
    received: float
    event_id: str
    data: dict[str, Any]


@dataclass
class Fault:
    """From `end` on, a majority can talk and nothing more is done to the cluster.

    `cut_off` nodes had no majority from `begin` to `end`. `lost` nodes never come back.
    """

    name: str
    begin: float
    end: float
    cut_off: list[int] = field(default_factory=list)
    lost: list[int] = field(default_factory=list)


@dataclass
class Trouble:
    """Something that no reply shows and that fails the run, such as a node exiting by itself."""

    at: float
    text: str


Event = Run | Load | Batch | Exchange | Announcement | Fault | Trouble
_TYPES = {t.__name__: t for t in (Run, Load, Batch, Exchange, Announcement, Fault, Trouble)}


class Recorder:
    """Appends events to a file, from any thread."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("w", buffering=1)
        self._lock = threading.Lock()

    def note(self, event: Event) -> None:
        line = json.dumps({"is": type(event).__name__, **vars(event)}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def read(path: Path) -> Iterator[Event]:
    """The events of a record, which may be gzipped."""
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
        for line in lines:
            fields = json.loads(line)
            yield _TYPES[fields.pop("is")](**fields)
