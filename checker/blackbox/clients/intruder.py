"""Knocks on one node's doors in ways that the documents say are turned away, before any fault.

Its batches are in no record, so if one were applied, that epoch's digest would be wrong.
"""

import socket
import ssl
from collections.abc import Iterator
from contextlib import closing, suppress

from .. import accounts
from .connection import BROKEN, Target

_MIB = 2**20
_ROW = b"%d,%d,1\n" % (accounts.POOL[0], accounts.POOL[1])


def complaints(target: Target, node: int) -> Iterator[str]:
    token = target.authorization("write")
    sound = token | {"Content-Type": "text/csv"}
    knocks = [
        ("a bad row after 17 MiB", sound, _ROW * (17 * _MIB // len(_ROW)) + b"1,2,3\n", 400),
        ("33 MiB", sound, _ROW * (33 * _MIB // len(_ROW)), 413),
        ("another type", sound | {"Content-Type": "image/png"}, _ROW, 415),
        ("another cluster's id", sound | {"Tidewater-Cluster": "0" * 32}, _ROW, 409),
    ]
    if token:
        knocks.append(("no token", {"Content-Type": "text/csv"}, _ROW, 401))
        knocks.append(("a made-up token", sound | {"Authorization": "Bearer 00"}, _ROW, 401))
        yield from _tls_complaints(target.addresses[node])
    for what, headers, rows, expected in knocks:
        if (status := _put(target, node, headers, rows)) != expected:
            yield f"a batch with {what} got {status}, not {expected}"


def _put(target: Target, node: int, headers: dict[str, str], rows: bytes) -> int | str:
    path, body = "/v1/inputs/links/batches/intruder/0", b"from,to,delta\n" + rows
    with closing(target.connect(node, timeout=60)) as connection:
        with suppress(OSError):  # A node may answer, and hang up, before it has the whole body.
            connection.request("PUT", path, body, headers)
        try:
            return connection.getresponse().status
        except BROKEN as error:
            return repr(error)


def _tls_complaints(address: str) -> Iterator[str]:
    host, _, port = address.rpartition(":")
    knocks = [
        ("TLS 1.2", int(port), ssl.TLSVersion.TLSv1_2),
        ("a peer without a certificate", int(port) + 1, ssl.TLSVersion.TLSv1_3),
    ]
    for what, target, version in knocks:
        if not _draws_an_alert(host, target, version):
            yield f"{what} was not turned away"


def _draws_an_alert(host: str, port: int, version: ssl.TLSVersion) -> bool:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version = version
    try:
        with context.wrap_socket(socket.create_connection((host, port), timeout=60)) as secured:
            secured.recv(1)
    except OSError as error:
        return "ALERT" in str(error)
    return False
