#!/usr/bin/env python3
# Runs only when named.
# Racy: about one try in fifty meets the race.
"""Three loads begin together: two of one file, which is safe, and one of its rows in another order.

One of the twins passes its check and sends. The other sees the rival, and deletes the record that both share.
The rival then finds nothing, and sends too. With --control, there is no twin.
"""

import subprocess

from clients_harness import IS_CONTROL, finish, one_node
from harness import csv, product, verdict

TRIES, doubled = 150, 0
with one_node() as client:
    for first in range(0, 10_000 * TRIES, 10_000):
        rows = [(it, it + 1) for it in range(first, first + 2000, 2)]
        (one := client.folder / f"a{first}.csv").write_text(csv(rows, "from,to"))
        (other := client.folder / f"b{first}.csv").write_text(csv(rows[::-1], "from,to"))
        commands = [[product(), "load", it, "--to", client.addresses[0]] for it in [one, one, other][IS_CONTROL:]]
        for load in [subprocess.Popen(it, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for it in commands]:
            load.wait()
        doubled += client.links(first, finish(client))["sum"].to_pylist() == [2]
    verdict(not doubled, f"the rows count twice in {doubled} of {TRIES} tries")
