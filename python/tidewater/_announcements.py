"""The stream of announcements: in order, without gaps or repeats, whichever nodes fail."""

import json
import time
from collections.abc import Generator, Iterator
from dataclasses import dataclass, fields

import urllib3

from ._failover import Nodes

#: A node that announces nothing for this many seconds may be cut off from the rest.
LONGEST_SILENCE = 3.0


@dataclass(frozen=True)
class Announcement:
    """The cluster's word that an epoch's output is final."""

    cluster: str
    epoch: int
    #: A hash of the epoch's whole output, as 16 hex digits.
    digest: str
    batches: int
    changes: int
    iterations: int


def follow(nodes: Nodes, start: int | None, until: float) -> Generator[Announcement, None, None]:
    """Every announcement from epoch `start`, for as long as the clock reads less than `until`."""
    while time.monotonic() < until:
        query = "" if start is None else f"?from={start}"
        response = nodes.request("GET", f"/v1/announcements{query}", stream=True, until=until)
        try:
            for announcement in _read(response, until):
                if start not in (None, announcement.epoch):
                    break
                start = announcement.epoch + 1
                yield announcement
        except urllib3.exceptions.HTTPError:
            pass  # The next node takes up where this one broke off.
        finally:
            response.close()
        nodes.move_on()
        time.sleep(0.02)


def _read(response: urllib3.BaseHTTPResponse, until: float) -> Iterator[Announcement]:
    unread = b""
    heard = time.monotonic()
    while time.monotonic() < min(until, heard + LONGEST_SILENCE):
        if not (chunk := response.read1(1 << 16)):
            return
        *lines, unread = (unread + chunk).split(b"\n")
        for line in lines:
            if line.startswith(b"data:"):
                data = json.loads(line.removeprefix(b"data:"))
                yield Announcement(*(data[field.name] for field in fields(Announcement)))
                heard = time.monotonic()
