"""One request, tried on node after node until one gives a final answer."""

import json
import math
import os
import time
from collections.abc import Sequence
from typing import Any

import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError

from ._errors import ClusterChanged, Error, Rejected, Unavailable

CLUSTER_HEADER = "tidewater-cluster"
FIRST_BACKOFF = 0.01
LONGEST_BACKOFF = 1.0


class Nodes:
    """The nodes of one cluster. Every request made through this must be safe to repeat."""

    def __init__(
        self,
        addresses: Sequence[str],
        ca: str | os.PathLike[str] | None,
        token: str | None,
        patience: float,
        quiet: float,
    ) -> None:
        if not addresses:
            raise ValueError("give the address of at least one node")
        self._urls = [f"{'https' if ca else 'http'}://{address.strip()}" for address in addresses]
        self._pool = urllib3.PoolManager(ca_certs=ca and os.fspath(ca), maxsize=8)
        self._headers = {"authorization": f"Bearer {token.strip()}"} if token else {}
        self._patience = patience
        self._quiet = quiet
        self._preferred = 0
        self._stride = _stride(len(addresses))

    def move_on(self) -> None:
        """Prefer another node from now on."""
        self._preferred = (self._preferred + self._stride) % len(self._urls)

    def request(
        self,
        method: str,
        path: str,
        content: tuple[str, bytes] | None = None,
        *,
        stream: bool = False,
        until: float = float("inf"),
    ) -> urllib3.BaseHTTPResponse:
        """The first successful response, or an `Error` that knows whether it is in doubt."""
        deadline = min(until, time.monotonic() + self._patience)
        in_doubt, failure, attempts = False, "no reply", 0
        try:
            while (left := deadline - time.monotonic()) > 0:
                # Each time round the nodes allows longer, in case the request is simply slow.
                wait = min(left, self._quiet * (1 + attempts // len(self._urls)))
                try:
                    response = self._attempt(method, path, content, stream, wait)
                    if response.status < 300:
                        return response
                    problem = _problem(response)
                except HTTPError as error:
                    # Without a connection, nothing was sent.
                    in_doubt |= not isinstance(error, ConnectTimeoutError)
                    failure = str(error)
                else:
                    earlier_in_doubt = in_doubt
                    in_doubt |= problem.get("outcome") != "refused"
                    failure = str(problem.get("detail", response.reason))
                    if response.status < 500 and response.status not in (408, 429):
                        rejection = Rejected(response.status, problem.get("code", ""), failure)
                        rejection.earlier_in_doubt = earlier_in_doubt
                        raise rejection
                self.move_on()
                attempts += 1
                time.sleep(min(FIRST_BACKOFF * 2 ** min(attempts, 10), LONGEST_BACKOFF))
            raise Unavailable(
                "no node answered in time; check the addresses, and that a majority of nodes "
                f"is up (last: {failure})"
            )
        except Error as error:
            error.in_doubt = in_doubt or isinstance(error, ClusterChanged)
            raise

    def _attempt(
        self, method: str, path: str, content: tuple[str, bytes] | None, stream: bool, wait: float
    ) -> urllib3.BaseHTTPResponse:
        response = self._pool.urlopen(
            method,
            self._urls[self._preferred] + path,
            body=content[1] if content else None,
            headers=self._headers | ({"content-type": content[0]} if content else {}),
            timeout=wait,
            retries=False,
            preload_content=not stream,
        )
        if found := response.headers.get(CLUSTER_HEADER):
            expected = self._headers.setdefault(CLUSTER_HEADER, found)
            if found != expected:
                raise ClusterChanged(f"cluster {found} has replaced cluster {expected}")
        return response


def _stride(nodes: int) -> int:
    """How far down the list to move on. Neighbours often fail together. This reaches all in turn."""
    strides = range(max(1, nodes * 3 // 8), nodes)
    return next((stride for stride in strides if math.gcd(stride, nodes) == 1), 1)


def _problem(response: urllib3.BaseHTTPResponse) -> dict[str, Any]:
    try:
        return dict(json.loads(response.data))
    except (TypeError, ValueError):
        return {}
