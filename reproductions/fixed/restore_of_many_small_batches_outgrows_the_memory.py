# Runs only when named.
"""A restore takes many times the memory of the cluster that wrote the archive, if that had many small batches.

A node of 384 MiB takes batches of one row for a few minutes, well within one `--backup-every`. Its graph has one link.
A node with the same budget then restores the archive. With --control a backup is made after the last batch.
"""

import re
import socket
import sys
import time
from pathlib import Path

from harness import cannot_tell, verdict
from upgrades_harness import Site

BUDGET_MIB, BATCHES, CONNECTIONS, BODY = 384, 500_000, 300, "from,to,delta\n1,2,1\n"
FLAGS, MEMORY = ("--workers", 2, "--epoch-every", "100ms"), ("--memory", f"{BUDGET_MIB}MiB")


def peak_mib(site: Site) -> int:
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{site.processes[0].pid}/status").read_text())[1]) >> 10


def send_all(site: Site) -> int:
    connections = [socket.create_connection(("127.0.0.1", site.port)) for _ in range(CONNECTIONS)]
    rest = f" HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: {len(BODY)}\r\n\r\n{BODY}"
    taken, sequence, deadline = 0, 0, time.time() + 420
    while taken < BATCHES and time.time() < deadline:
        sequence += 1
        for number, connection in enumerate(connections):
            connection.sendall(f"PUT /v1/inputs/links/batches/p{number}/{sequence}{rest}".encode())
        taken += sum(it.recv(4096).startswith(b"HTTP/1.1 200") for it in connections)
    if taken < BATCHES:
        cannot_tell(f"only {taken} batches were taken in time")
    return taken


new = Site(1, *FLAGS)
store = f"file://{new.folder}/store"
old = Site(1, *FLAGS, "--archive", store)
try:
    old.start(0, None, *MEMORY)
    old.must("form", old.dir)
    began = time.time()
    taken, last = send_all(old), old.status()["open_epoch"]
    print(f"{taken} batches in {time.time() - began:.0f} s")
    while (old.status()["archive"]["epoch"] or 0) < last:
        time.sleep(0.3)
    if old.status()["archive"]["gaps"]:
        cannot_tell("the archive has a gap")
    if "--control" in sys.argv:
        old.must("backup", store, "--to", old.addresses()[0])
    before = peak_mib(old)
    old.stop(0)
    new.start(0, None, *MEMORY)
    began = time.time()
    new.must("form", new.dir, "--from", store, timeout=200)
    status, text = new.ask("PUT", "/v1/inputs/links/batches/new/0", "from,to,delta\n2,3,1\n", seconds=60)
    peak = peak_mib(new)
    print(f"after {time.time() - began:.0f} s: {text}", new.status()["memory"])
finally:
    old.__exit__()
    new.__exit__()

verdict(
    peak <= BUDGET_MIB and status == 200,
    f"of {BUDGET_MIB} MiB, the old node took {before} and the restored one {peak}; one row then got {status}",
)
