#!/usr/bin/env python3
# Runs only when named.
"""Sends 50,000 batches of one row to one of 49 nodes, and a few to others, all in one epoch. Then kills 24 other nodes.

The 25 that remain are a majority, so the epoch should close and be announced within 30 s. But the node that took the
batches replays them through the code that guesses, in a time that grows as the cube of their number, and meanwhile it
answers nobody. With --control the cluster has 48 nodes and loses 23, so that nothing guesses. It needs about 7 GB of
memory. """

import resource
import selectors
import socket
import sys
import time

from harness import cannot_tell, csv, verdict, within
from ledger_harness import Faulty

NODES, BATCHES, CONNECTIONS = 48 if "--control" in sys.argv else 49, 50_000, 2_000


def flood(port):
    """Sends every batch until it is acknowledged, with one in flight on each connection."""
    selector, sequences = selectors.DefaultSelector(), iter(range(BATCHES))

    def send(sequence, connection=None):
        connection, body = (
            connection or socket.create_connection(("127.0.0.1", port)),
            csv([(2 * sequence, 2 * sequence + 1, 1)]),
        )
        head = f"PUT /v1/inputs/links/batches/p/{sequence} HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: text/csv\r\n"
        connection.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        selector.register(connection, selectors.EVENT_READ, (sequence, bytearray()))

    for _ in range(CONNECTIONS):
        send(next(sequences))
    while selector.get_map():
        for key, _ in selector.select(60) or cannot_tell("the batches were not acknowledged"):
            connection, (sequence, reply) = key.fileobj, key.data
            reply += (more := connection.recv(65536))
            if more and not reply.endswith(b"}"):
                continue
            selector.unregister(connection)
            if reply[9:12] != b"200":
                connection.close()
                send(sequence)
            elif (sequence := next(sequences, None)) is None:
                connection.close()
            else:
                send(sequence, connection)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Faulty(NODES, "--workers", NODES, "--replicas", 1, node_flags=["--threads", 1, "--memory", "4GiB"]) as cluster:
    # The replay is to begin with the open epoch.
    epoch = 0
    while within(3, lambda: (cluster.status().get("checkpoint") or {}).get("epoch") == epoch - 1) is None:
        cluster.put(csv((a, a + 1, 1) for a in range((epoch + 1) * 10**9, (epoch + 1) * 10**9 + 200_000, 2)))
        if not cluster.finish(epoch)[0] or (epoch := epoch + 1) > 20:
            cannot_tell("no checkpoint was saved")
    status = cluster.status()
    taker = max(set(status["generations"][0]["nodes"]) - {status["leader"]})
    # With only a few nodes taking input, those would be left without workers.
    for node in range(12):
        cluster.request(node, "PUT", f"/v1/inputs/links/batches/q/{node}", csv([(5, 6, 1)]), timeout=20)
    flood(cluster.port + taker)
    for node in sorted(set(range(NODES)) - {taker, status["leader"]})[: (NODES - 1) // 2]:
        cluster.kill(node)
    time.sleep(6)
    took = cluster.finish(epoch, seconds=45)[1]
    serving = sum(cluster.request(node, "GET", "/v1/status")[0] == 200 for node in cluster.processes)
verdict(
    took and took < 30,
    f"announced after {took:.1f} s" if took else f"not announced in 45 s, and {serving} of 25 nodes serve",
)
