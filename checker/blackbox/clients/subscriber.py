"""Follows announcements, and resumes on any node."""

import json
from collections.abc import Iterator
from http.client import HTTPResponse

from ..record import Announcement, now
from .connection import BROKEN, Caller, Request
from .session import Session

_FALSE_CHAIN = "0123456789abcdef"


def subscribe(session: Session, home: int) -> None:
    """Goes back to `home` often, so that a node that is cut off always has a listener."""
    random, caller = session.random(f"subscriber {home}"), session.caller(timeout=2.5)
    node, last = home, None
    while not session.stop_reading.wait(0.05):
        if last and last.stream % 4 == 0:
            resume_on_a_false_chain(caller, node, last)
        epoch = last.data["epoch"] + 1 if last else 0
        epochs = range(epoch, epoch + random.randrange(1, 40))
        last = follow(session, caller, node, epochs, last) or last
        node = random.choice([home, random.randrange(session.run.nodes)])


def follow(
    session: Session, caller: Caller, node: int, epochs: range, before: Announcement | None = None
) -> Announcement | None:
    """Listens until it has those epochs or the stream ends. Returns the last that it heard.

    `before` is the announcement just before them, whose chain is sent in one way or another.
    """
    stream, first, last = next(session.numbers), epochs.start, None
    request = Request("subscribe", {"stream": stream, "epoch": first}, "GET", "", parse=None)
    request.path = f"/v1/announcements?from={first}"
    if first > 0 and stream % 2:
        # The header must override both of these.
        request.path = f"/v1/announcements?from=1&after={_FALSE_CHAIN}"
        request.headers = {"Last-Event-ID": before.event_id if before else str(first - 1)}
    elif before:
        request.path += f"&after={before.data['chain']}"
    if caller.call(node, request).status != 200 or caller.stream is None:
        return None
    try:
        for event in events(caller.stream):
            if "data" in event:
                last = Announcement(stream, node, now(), event["id"], json.loads(event["data"]))
                session.recorder.note(last)
                session.hear(last.data["epoch"])
                if last.data["epoch"] + 1 >= epochs.stop:
                    break
            elif session.stop_reading.is_set():
                break
    except BROKEN:
        pass
    caller.stream.close()
    caller.hang_up(node)
    return last


def resume_on_a_false_chain(caller: Caller, node: int, last: Announcement) -> None:
    """Does what a client of another history would, which every node must turn away."""
    epoch = last.data["epoch"]
    request = Request("false-chain", {"epoch": epoch}, "GET", "/v1/announcements", parse=None)
    if epoch % 2:
        request.headers = {"Last-Event-ID": f"{epoch}:{_FALSE_CHAIN}"}
    else:
        request.path += f"?from={epoch + 1}&after={_FALSE_CHAIN}"
    if caller.call(node, request).status == 200 and caller.stream is not None:
        caller.stream.close()
    caller.hang_up(node)


def events(stream: HTTPResponse) -> Iterator[dict[str, str]]:
    """An event counts only once its closing blank line has come."""
    event: dict[str, str] = {}
    while (line := stream.readline()).endswith(b"\n"):
        if line.strip():
            name, _, value = line.decode().partition(":")
            event[name] = value.strip()
        else:
            yield event
            event = {}
