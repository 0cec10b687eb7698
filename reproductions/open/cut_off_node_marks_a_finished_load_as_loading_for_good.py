#!/usr/bin/env python3
"""Once `load` has finished, epochs should no longer say `loading` (P116), whichever node was cut off (P52, P77).

One follower of three is cut off just as `load` asks it to set its mark. A relay, which passes on every byte at once,
only picks that moment. `load` moves to another node and succeeds. Then the network heals, three more epochs are
closed, and the next day's file is loaded from the same path.
--control leaves out the cut.
"""

import json
import socket
import subprocess
import sys
import threading
import time

from harness import Proxied, cannot_tell, csv, json_lines, run, verdict


def carry(source, sink):
    try:
        while data := source.recv(65536):
            if data.startswith(b"POST /v1/bookmarks") and b"loading-" in data and not reached.is_set():
                reached.set()
                if "--control" not in sys.argv:
                    healed.clear()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", cluster.port + victim))
        for ends in (near, far), (far, near):
            threading.Thread(target=carry, args=ends, daemon=True).start()


def hold(pair, _):
    """While the node is cut off, its bytes wait, as they do in TCP."""
    if victim in pair:
        healed.wait()


victim, healed = None, threading.Event()
healed.set()
with Proxied(3, "--workers", 3, resets=hold) as cluster:
    reached, path = threading.Event(), cluster.folder / "today.csv"
    victim = (cluster.insist("GET", "/v1/status")["leader"] + 1) % 3
    listener = socket.create_server(("127.0.0.1", cluster.port + 10))
    threading.Thread(target=relay, args=(listener,), daemon=True).start()
    ports = [cluster.port + 10] + [cluster.port + node for node in range(3) if node != victim]
    load = [cluster.binary, "load", path, "--json", "--to", ",".join(f"127.0.0.1:{port}" for port in ports)]
    tries = 0
    for day in range(1, 30):
        reached.clear()
        path.write_text(csv((100 * day, 100 * day + i, 1) for i in range(1, 20)))
        last = json_lines(run(*load, timeout=90))[-1]
        if not reached.is_set():
            continue
        others = cluster.request((victim + 1) % 3, "GET", "/v1/bookmarks?prefix=loading-")[1]
        if last["loading"] or json.loads(others)["bookmarks"]:
            cannot_tell("the load did not end its mark")
        healed.set()
        time.sleep(3)
        marks = [cluster.finish(last["epoch"] + i)[0]["loading"] for i in (1, 2, 3)]
        if (tries := tries + 1) == 5 or any(marks):
            break
    else:
        cannot_tell("`load` did not use that node")
    path.write_text(csv([(1, 2, 1)]))
    later = subprocess.run(load, capture_output=True, text=True, timeout=60)
    verdict(
        not any(marks) and later.returncode == 0,
        f"try {tries}: `load` succeeded, the next epochs say loading={marks}, "
        f"and the next load exits with {later.returncode} {later.stderr.strip()[:130]}",
    )
