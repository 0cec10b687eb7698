"""One request, tried on node after node until one gives a final answer.

A batch is left with a node for as long as that node says that it is working on input, since a copy
elsewhere would only add to the load. The stall timeout runs only while nothing makes progress.
But the input may be all other producers', and this batch's connection dead, so a batch that has had
no reply for a whole stall timeout is sent again, and then after twice as long each time.

A node whose reply is later than usual is probed. It is left if it ignores that, or says that it is out of touch.
Once every node has been tried, the fault is likelier the cluster's, and each gets longer.
"""

import json
import math
import os
import random
import socket
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any
from urllib.parse import urlencode

from urllib3 import BaseHTTPResponse as Response
from urllib3.exceptions import ConnectTimeoutError, HTTPError

from ._connections import new_pool
from ._errors import ClusterChanged, Error, Rejected, Unavailable
from ._process import PerProcess, new_lock
from ._rows import Content
from ._signals import raise_interruption_in
from ._waiting import SHORTEST_PATIENCE, Pace, start
from ._window import Slot, Window

CLUSTER_HEADER = "tidewater-cluster"
# The version of the cluster's membership. A node that is behind the one it is sent does not serve.
MEMBERSHIP_HEADER = "tidewater-membership"
#: On a probe's reply or a 429: the node is working through input.
BUSY_HEADER = "tidewater-busy"
#: On any reply: the node is short of processor time.
SLOW_HEADER = "tidewater-slow"
#: On a probe's reply: the node may have just been cut off from the rest.
OUT_OF_TOUCH_HEADER = "tidewater-out-of-touch"
#: The least time between two moves away from slow nodes. It doubles while each next one is slow too.
SHORTEST_STAY = 0.5
#: A smaller body costs little more to send than to ask about.
LARGE_BYTES = 64 << 10
#: The pauses between attempts double from the first to the longest.
FIRST_BACKOFF = 0.01
LONGEST_BACKOFF = 1.0
#: How long a batch is left with a node that shows no sign of working on it.
LONGEST_WAIT = 10.0
#: However short the stall timeout, a batch is left with a busy node for this long.
LEAST_PATIENCE = 2 * LONGEST_WAIT


@dataclass
class Upload:
    """A batch on its way."""

    producer: str
    headers: dict[str, str]
    body: bytes
    #: Its place in the window.
    slot: Slot
    #: How long it is left with a node that is busy.
    patience: float
    #: Attempts on nodes that fell silent. Such a node is waited for again, and not sent a copy.
    unanswered: dict[int, Future[Response]] = field(default_factory=dict)


class Nodes:
    """The nodes of one cluster. Every request made through this must be safe to repeat."""

    def __init__(
        self,
        addresses: Sequence[str],
        ca: str | os.PathLike[str] | None,
        token: str | None,
        stall_timeout: float,
        quiet: float,
    ) -> None:
        if not addresses:
            raise ValueError("give the address of at least one node")
        if token and not ca:
            raise ValueError("a token is sent only over TLS; give the cluster's ca.pem as `ca` too")
        self._urls = [f"{'https' if ca else 'http'}://{address.strip()}" for address in addresses]
        self._pool = PerProcess(partial(new_pool, os.path.abspath(ca) if ca else None))
        self._headers = {"authorization": f"Bearer {token.strip()}"} if token else {}
        self._membership_lock = PerProcess(new_lock)
        self._stall_timeout = stall_timeout
        self._quiet = quiet
        self._preferred = 0
        self._stride = _stride(len(addresses))
        # How long the client stays after leaving a slow node, and until when.
        self._stay, self._stays_until = 0.0, 0.0
        self._windows = PerProcess(Window)
        # That of large batches, and that of all else.
        self._large_pace, self._pace = Pace(), Pace()

    @property
    def _window(self) -> Window:
        return self._windows.get()

    def move_on(self) -> None:
        """Prefer another node from now on."""
        self._preferred = (self._preferred + self._stride) % len(self._urls)

    def reader_of(self, stream: Response) -> Callable[[], bytes]:
        """Reads the next bytes of a `stream` that has just been opened, unless its node falls silent first."""
        node = self._preferred

        def read() -> bytes:
            chunk: Future[bytes] = Future()
            try:
                self._attend(node, start(partial(stream.read1, 1 << 16), chunk))
                return chunk.result()
            finally:
                # The stream cannot be closed while it is being read.
                if not chunk.done() and (connection := getattr(stream.connection, "sock", None)):
                    with suppress(OSError):
                        socket.socket.shutdown(connection, socket.SHUT_RDWR)
                    wait([chunk], SHORTEST_PATIENCE)

        return read if len(self._urls) > 1 else partial(stream.read1, 1 << 16)

    def put(self, path: str, producer: str, epoch: int | None, content: Content) -> Response:
        """Send a batch, at the rate that the cluster can take."""

        def send(slot: Slot) -> Response:
            patience = max(self._stall_timeout, LEAST_PATIENCE)
            headers = {"content-type": content.content_type}
            headers |= {} if content.begun is None else {"tidewater-begun": str(content.begun)}
            upload = Upload(producer, headers, content.body, slot, patience)
            response = self.request("PUT", path, upload)
            self._window.acknowledged()
            return response

        return self._window.run(epoch, send)

    def request(
        self,
        method: str,
        path: str,
        upload: Upload | None = None,
        *,
        stream: bool = False,
        until: float = math.inf,
        json: bytes | None = None,
        accept: str | None = None,
        delay: float = 0.0,
    ) -> Response:
        """The first successful response, or an `Error` that knows whether it is in doubt.

        `delay` is for how many seconds even a sound node holds the reply back.
        """
        began, in_doubt, failure, attempts = time.monotonic(), False, "no reply", 0
        # The time that went on attempts that then failed, and so was no progress after all.
        wasted = 0.0
        headers = {"content-type": "application/json"} if json else {}
        headers |= {"accept": accept} if accept else {}

        def time_left() -> float:
            since = began if method == "GET" or json else max(began, self._window.progress_at)
            return min(until, since + self._stall_timeout) - time.monotonic()

        try:
            while (left := time_left()) > 0 and wasted <= self._stall_timeout:
                if upload and not self._window.wait(upload.slot, min(left, self._quiet)):
                    continue
                # Each time round the nodes allows longer, in case the request is simply slow.
                timeout = min(left, delay + self._quiet * (1 + attempts // len(self._urls)))
                node, sent_at, response = self._preferred, time.monotonic(), None
                is_sent, is_hasty = False, attempts < len(self._urls) > 1
                try:
                    if upload and (attempts or self._window.is_congested()):
                        response = self._objection(node, path, upload, timeout)
                    if response is None:
                        is_sent = True
                        send = partial(self._send, node, method, path, timeout, json, headers, not stream)
                        if upload:
                            response = self._upload(node, path, upload, timeout, is_hasty)
                        else:
                            response = self._ask(node, send) if is_hasty else send()
                    if response.status < 300:
                        if not stream and not delay:
                            self._pace_of(upload).note(time.monotonic() - sent_at)
                        if upload:
                            self._heed_speed(node, SLOW_HEADER in response.headers)
                        return response
                    problem = _json_object(response)
                except HTTPError as error:
                    raise_interruption_in(error)
                    # Without a connection, nothing was sent.
                    in_doubt |= is_sent and not isinstance(error, ConnectTimeoutError)
                    failure = str(error)
                else:
                    in_doubt |= is_sent and problem.get("outcome") != "refused"
                    failure = str(problem.get("detail", response.reason))
                    if not _is_worth_retrying(response):
                        rejection = Rejected(response.status, problem.get("code", ""), failure)
                        rejection.same_rows = problem.get("same_rows")
                        raise rejection
                # If another thread has already moved on, its choice stands.
                if self._preferred == node:
                    self.move_on()
                attempts += 1
                if response is not None and response.status == 429:
                    self._slow_down(response, upload, sent_at)
                else:
                    wasted += min(time.monotonic() - sent_at, LONGEST_WAIT)
                    time.sleep(min(FIRST_BACKOFF * 2 ** min(attempts, 10), LONGEST_BACKOFF))
            raise Unavailable(
                "no node answered in time; check the addresses, and that a majority of nodes "
                f"is up (last: {failure})"
            )
        except Error as error:
            error.in_doubt = in_doubt or isinstance(error, ClusterChanged)
            raise

    def _pace_of(self, upload: Upload | None) -> Pace:
        return self._large_pace if upload and len(upload.body) >= LARGE_BYTES else self._pace

    def _ask(self, node: int, send: Callable[[], Response]) -> Response:
        """The reply to a request that is no batch, unless `node` falls silent first."""
        reply: Future[Response] = Future()
        try:
            self._attend(node, start(send, reply))
        except BaseException:
            reply.add_done_callback(lambda late: None if late.exception() else late.result().close())
            raise
        return reply.result()

    def _attend(self, node: int, awaited: Future[Any]) -> None:
        """Wait until something that is `awaited` from `node` is done, or raise if that falls silent."""
        began = time.monotonic()
        while not wait([awaited], max(SHORTEST_PATIENCE, (time.monotonic() - began) / 2)).done:
            allowed = max(self._pace.patience(self._quiet), (time.monotonic() - began) / 2)
            self._probe(node, allowed, awaited)

    def _probe(self, node: int, allowed: float, awaited: Future[Any]) -> Response | None:
        """What `node` says to a probe, unless `awaited` is done first. Raises if it is silent or out of touch."""
        began, probe = time.monotonic(), start(partial(self._send, node, "GET", "/servingz", allowed), Future())
        wait([probe, awaited], return_when=FIRST_COMPLETED)
        if awaited.done():
            return None
        try:
            reply = probe.result()
        except HTTPError as error:
            raise_interruption_in(error)
            raise HTTPError(f"{self._urls[node]} fell silent: {error}") from error
        self._pace.note(time.monotonic() - began)
        if OUT_OF_TOUCH_HEADER in reply.headers:
            raise HTTPError(f"{self._urls[node]} is out of touch with the other nodes")
        return reply

    def _heed_speed(self, node: int, is_slow: bool) -> None:
        """`node` has acknowledged a batch. Later requests go elsewhere if it `is_slow`."""
        if not is_slow:
            self._stay, self._stays_until = 0.0, 0.0
        elif self._preferred == node and time.monotonic() >= self._stays_until:
            self._stay = max(2 * self._stay, SHORTEST_STAY)
            self._stays_until = time.monotonic() + self._stay
            self.move_on()

    def _slow_down(self, refusal: Response, upload: Upload | None, sent_at: float) -> None:
        if upload:
            self._window.refused(sent_at)
        if BUSY_HEADER in refusal.headers:
            self._window.progress_at = time.monotonic()
        seconds = refusal.headers.get("retry-after", "")
        # Clients that were refused together should not all come back together.
        time.sleep(max(int(seconds) if seconds.isdecimal() else 0, 1) * random.uniform(1, 1.25))

    def _objection(self, node: int, path: str, upload: Upload, timeout: float) -> Response | None:
        """Why `node` would not take a large batch now, if it would not."""
        if len(upload.body) < LARGE_BYTES or node in upload.unanswered:
            return None
        query = urlencode({"producer": upload.producer, "bytes": len(upload.body), "path": path})
        # The node may wait a second for room before it answers.
        response = self._send(node, "GET", f"/v1/admission?{query}", timeout + 1)
        return response if _is_worth_retrying(response) else None

    def _upload(self, node: int, path: str, upload: Upload, timeout: float, is_hasty: bool) -> Response:
        """Send a batch on another thread, and wait for as long as `node` is working on input."""
        # Even a timeout for connecting would also apply to sending the whole body.
        send = partial(self._send, node, "PUT", path, None, upload.body, upload.headers)
        reply = start(send, upload.unanswered.setdefault(node, Future()))
        patience = self._pace_of(upload).patience(timeout / 2) if is_hasty else timeout / 2
        began = busy_at = time.monotonic()
        while not wait([reply], min(max(patience, (time.monotonic() - began) / 2), LONGEST_BACKOFF)).done:
            # Probes share the network with the batch, so they get as long as it has had.
            if (probe := self._probe(node, max(patience, time.monotonic() - began), reply)) is None:
                break
            if probe.status != 200:
                raise HTTPError(f"{self._urls[node]} is no longer serving")
            if BUSY_HEADER in probe.headers:
                self._window.progress_at = busy_at = time.monotonic()
            now = time.monotonic()
            is_overdue = now - began > upload.patience
            if not reply.done() and (is_overdue or now - busy_at > LONGEST_WAIT):
                upload.patience *= 2 if is_overdue else 1
                del upload.unanswered[node]
                raise HTTPError(f"{self._urls[node]} has lost the batch")
        return upload.unanswered.pop(node).result()

    def _send(
        self,
        node: int,
        method: str,
        path: str,
        timeout: float | None,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        preload_content: bool = True,
    ) -> Response:
        response = self._pool.get().urlopen(
            method,
            self._urls[node] + path,
            body=body,
            headers=self._headers | (headers or {}),
            timeout=timeout,
            retries=False,
            preload_content=preload_content,
        )
        if not _has_marked_end(response):
            # It may have been cut off anywhere, even in a header. Events and JSON mark their own ends.
            if not preload_content and response.status == 200:
                return response
            if not _json_object(response):
                raise HTTPError(f"the reply of {self._urls[node]} may have been cut off")
        if found := response.headers.get(CLUSTER_HEADER):
            self.check_cluster(found)
            if (version := response.headers.get(MEMBERSHIP_HEADER, "")).isdecimal():
                with self._membership_lock.get():
                    known = self._headers.get(MEMBERSHIP_HEADER, "0")
                    self._headers[MEMBERSHIP_HEADER] = max(known, version, key=int)
        return response

    def check_cluster(self, found: str) -> None:
        """Remember the first cluster id that is found, and refuse any other."""
        expected = self._headers.setdefault(CLUSTER_HEADER, found)
        if found != expected:
            raise ClusterChanged(f"cluster {found} has replaced cluster {expected}")


def _stride(nodes: int) -> int:
    """How far down the list to move on. Neighbours often fail together. This reaches all in turn."""
    strides = range(max(1, nodes * 3 // 8), nodes)
    return next((stride for stride in strides if math.gcd(stride, nodes) == 1), 1)


def _is_worth_retrying(response: Response) -> bool:
    return response.status >= 500 or response.status in (408, 429)


def _has_marked_end(response: Response) -> bool:
    """Whether urllib3 would notice if this reply were cut off."""
    length = response.headers.get("content-length", "")
    return response.status == 204 or response.chunked or length.isdecimal()


def _json_object(response: Response) -> dict[str, Any]:
    try:
        return dict(json.loads(response.data))
    except (TypeError, ValueError):
        return {}
