#!/usr/bin/env python3
# Runs only when named.
"""A token that may only report sightings silences other producers for good, and `load` then confirms rows that it has
dropped.

The administrator's `load` of 1,280,000 sightings is interrupted. The token `checkout` (`--send sightings`) reads the
load's id from the bookmarks, and sends an empty batch with the highest sequence under each of its producers' names, and
under that of the live producer `feed`. `checkout` is revoked. 300 epochs later, the administrator runs the same `load`
again, as the manual says, and `feed` sends its next batch.

`--control` leaves out the empty batches.
"""

import subprocess
import sys

from guards_harness import Secured
from harness import MASK, cannot_tell, csv, verdict, within

ROWS, HEADER, UNTIL = 1_280_000, "from,to,until", "2999-01-01T00:00:00Z"

with Secured(1, "--workers", "2", "--epoch-every", "50ms") as cluster:
    cluster.add_token("checkout", send=["sightings"])
    cluster.add_token("feed", send=["sightings"])
    file = cluster.folder / "sightings.csv"
    file.write_text(csv(((10 + 2 * it, 11 + 2 * it, UNTIL) for it in range(ROWS)), HEADER))

    def send(token, producer, sequence, rows):
        path = f"/v1/inputs/sightings/batches/{producer}/{sequence}"
        return cluster.request(0, "PUT", path, csv(rows, HEADER), token)[0]

    def marks():
        return cluster.insist("GET", "/v1/bookmarks?prefix=loading-", token="checkout")["bookmarks"]

    send("feed", "feed", 0, [(1, 2, UNTIL)])
    words = ["load", file, "--input", "sightings"]
    load = subprocess.Popen([cluster.binary, *words], env=cluster.environment("admin"), stdout=subprocess.DEVNULL)
    within(60, marks)
    load.kill()
    load.wait()
    if not marks():
        cannot_tell("the load was not interrupted")
    load_id = marks()[0]["name"].removeprefix("loading-").split("@")[0]
    if "--control" not in sys.argv:
        names = ["feed", *(f"load-{load_id}-{lane}" for lane in range(8))]
        print("the empty batches got", [send("checkout", name, MASK, []) for name in names])
    then = cluster.status()["open_epoch"]
    cluster.insist("POST", "/v1/tokens/checkout/revoke")
    cluster.announcement(then + 330)

    again = cluster.command("admin", *words)
    print(f"load exited with {again.returncode}: {(again.stdout + again.stderr).strip().splitlines()[-1]}")
    status, export = cluster.request(0, "GET", "/v1/outputs/sightings", timeout=90)
    if status != 200:
        cannot_tell(f"the export got {status}")
    held, fed = export.count("\n") - 2, send("feed", "feed", 1, [(3, 4, UNTIL)])

verdict(
    (again.returncode != 0 or held == ROWS) and fed == 200,
    f"the cluster has {held:,} of the load's {ROWS:,} rows, and the next batch of `feed` got {fed}",
)
