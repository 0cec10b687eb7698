#!/usr/bin/env python3
# Runs only when named.
"""K27. One node of three is killed, and `add-node` is run at once. It must refuse, since the nodes that are down, plus
one, are a majority. It accepts, and the cluster grows to five. The script then shows what that refusal is for: one
machine is put back to a snapshot, and with the crashed node makes a rival cluster, which announces an epoch that the
other three announced with another digest. Only two machines of five have failed.

With --control, `add-node` is run ten seconds after the crash.
"""

import signal
import sys
import time

from harness import cannot_tell, verdict
from upgrades_harness import Site

sys.path.insert(0, "acceptance")
import disk_image


def announce(node, rows):
    for method, path, body in ("PUT", f"/v1/inputs/links/batches/p/{node}", rows), ("POST", "/v1/epochs/0/close", None):
        if not any(site.request(node, method, path, body)[0] == 200 or time.sleep(0.5) for _ in range(30)):
            return None
    return next((it["digest"] for it in site.events(0, 0, node=node)), None)


with Site(3, "--workers", 3, "--epoch-every", "manual") as site:
    (before := site.dir / "before.toml").write_text((site.dir / "cluster.toml").read_text())
    crashed = 1 if site.status()["leader"] == 2 else 2
    site.processes[0].send_signal(signal.SIGSTOP)
    time.sleep(0.02)
    disk_image.save(site.data(0), site.folder / "image")
    site.stop(crashed, signal.SIGKILL)
    site.processes[0].send_signal(signal.SIGCONT)
    time.sleep(10 if "--control" in sys.argv else 0)
    code, said = site.command("add-node", site.dir, *(f"127.0.0.1:{site.port + it}" for it in (20, 30)), "--no-wait")
    if code:
        verdict(True, f"refused: {said}")

    for node in 3, 4:
        site.start(node)
    site.must("add-node", site.dir, *(f"127.0.0.1:{site.port + it}" for it in (20, 30)))
    site.await_ready()
    site.stop(0, signal.SIGKILL)
    true = announce(3, "from,to,delta\n1,2,1\n") or cannot_tell("the grown cluster announced nothing")
    for process in site.processes.values():
        process.send_signal(signal.SIGSTOP)
    disk_image.restore(site.data(0), site.folder / "image")
    for node in 0, crashed:
        site.start(node, config=before)
    rival = announce(0, "from,to,delta\n3,4,1\n")
    verdict(
        False,
        f"`add-node` was accepted with a node of three down; epoch 0 then had the digest {true}, and in the rival {rival}",  # noqa: E501
    )
