"""Follows announcements, and resumes on any node."""

import json
from collections.abc import Iterator
from http.client import HTTPResponse

from ..record import Announcement, now
from .connection import BROKEN, Caller, Request
from .session import Session


def subscribe(session: Session, home: int) -> None:
    """Goes back to `home` often, so that a node that is cut off always has a listener."""
    random, caller = session.random(f"subscriber {home}"), session.caller(timeout=2.5)
    node, epoch = home, 0
    while not session.stop_reading.wait(0.05):
        epoch = follow(session, caller, node, range(epoch, epoch + random.randrange(1, 40)))
        node = random.choice([home, random.randrange(session.run.nodes)])


def follow(session: Session, caller: Caller, node: int, epochs: range) -> int:
    """Listens until it has those epochs or the stream ends. Returns the epoch to resume at."""
    stream, expected = next(session.numbers), epochs.start
    request = Request("subscribe", {"stream": stream, "epoch": expected}, "GET", "", parse=None)
    if expected > 0 and stream % 2:
        request.path = "/v1/announcements?from=0"  # The header must override this.
        request.headers = {"Last-Event-ID": str(expected - 1)}
    else:
        request.path = f"/v1/announcements?from={expected}"
    if caller.call(node, request).status != 200 or caller.stream is None:
        return expected
    try:
        for event in _events(caller.stream):
            if "data" in event:
                data = json.loads(event["data"])
                session.recorder.note(Announcement(stream, node, now(), int(event["id"]), data))
                session.hear(data["epoch"])
                expected = data["epoch"] + 1
            if expected >= epochs.stop or session.stop_reading.is_set() and "data" not in event:
                break
    except BROKEN:
        pass
    caller.stream.close()
    caller.hang_up(node)
    return expected


def _events(stream: HTTPResponse) -> Iterator[dict[str, str]]:
    """An event counts only once its closing blank line has come."""
    event: dict[str, str] = {}
    while (line := stream.readline()).endswith(b"\n"):
        if line.strip():
            name, _, value = line.decode().partition(":")
            event[name] = value.strip()
        else:
            yield event
            event = {}
