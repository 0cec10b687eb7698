"""Partitions made by the kernel, for loads that are too heavy for the proxy.

Node A dials node B at an address of that pair's own, 127.1.A.B, so a rule can tell whose packets
it sees. It needs nftables, and a network namespace to itself.
"""

import socket
import subprocess
from collections.abc import Iterable


class Firewall:
    def __init__(self) -> None:
        if [name for _, name in socket.if_nameindex()][1:]:
            raise SystemExit("error: run --firewall under `unshare --map-root-user --net`")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        _nft("add table ip cuts", "add chain ip cuts in { type filter hook input priority 0; }")

    def cut(self, senders: Iterable[int], receivers: Iterable[int]) -> None:
        pairs = [(a, b) for a in senders for b in receivers]
        requests = [f"add rule ip cuts in ip daddr 127.1.{a}.{b} drop" for a, b in pairs]
        replies = [f"add rule ip cuts in ip saddr 127.1.{b}.{a} drop" for a, b in pairs]
        _nft(*requests, *replies)

    def heal(self) -> None:
        _nft("flush chain ip cuts in")

    def route(self, dialler: int, listener: int, port: int) -> str:
        """The address for `listener` in `dialler`'s configuration."""
        return f"0.0.0.0:{port}" if dialler == listener else f"127.1.{dialler}.{listener}:{port}"


def _nft(*commands: str) -> None:
    subprocess.run(["nft", "-f", "-"], input="\n".join(commands) + "\n", text=True, check=True)
