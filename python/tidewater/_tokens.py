"""Named tokens and the audit log."""

import json
import secrets
from collections.abc import Iterable
from typing import Any
from urllib.parse import quote

from ._failover import Nodes

REVOCATION_SECONDS = 5.0


class Tokens:
    """A cluster's tokens. Every call needs an administrator's."""

    def __init__(self, nodes: Nodes) -> None:
        self._nodes = nodes

    def add(
        self,
        name: str,
        *,
        read: bool = False,
        send: str | Iterable[str] = (),
        close: bool = False,
        admin: bool = False,
    ) -> str:
        """Add a token that may `send` to those inputs, and return its secret, which is not kept."""
        secret = f"tw-named-{secrets.token_hex(24)}"
        inputs = [send] if isinstance(send, str) else list(send)
        token = {"name": name, "secret": secret, "read": read, "send": inputs, "close": close, "admin": admin}
        self._nodes.request("POST", "/v1/tokens", json=json.dumps(token).encode())
        return secret

    def revoke(self, name: str) -> None:
        """Revoke a token. This takes 5 s, after which even a node that is cut off refuses it."""
        self._nodes.request("POST", f"/v1/tokens/{quote(name, safe='')}/revoke", delay=REVOCATION_SECONDS)

    def hand_over(self, name: str, producer: str, *, input: str) -> None:
        """Give a producer of that input to the token of that name, whoever had it."""
        # With this count, a late copy of the request cannot undo a later hand-over. Release 0.6 gives none.
        count = {key: it for key, it in self._nodes.request("GET", "/v1/tokens").json().items() if key == "claims"}
        body = json.dumps({"input": input, "producer": producer} | count).encode()
        self._nodes.request("POST", f"/v1/tokens/{quote(name, safe='')}/producers", json=body)

    def audit(self) -> dict[str, Any]:
        """The administrators' ``actions``, and the ``refusals`` of the node that answers."""
        return dict(self._nodes.request("GET", "/v1/audit").json())

    def list(self) -> list[dict[str, Any]]:
        """Every token, in force or revoked, in the order of their names."""
        return [*self._nodes.request("GET", "/v1/tokens").json()["tokens"]]
