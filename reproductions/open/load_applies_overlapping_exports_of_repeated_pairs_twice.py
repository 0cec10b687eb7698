#!/usr/bin/env python3
"""`load` applies a file that shares most rows of a loaded one, if pairs occur several times, as they do in payments.

5,000 payments between 500 pairs are exported, newest first, and loaded. The next has 3,000 of them and 2,500 more.
It shares over half of the rows of each, so `load` should send nothing.

`--control` gives each payment a pair of its own.
"""

import random
import tempfile
from pathlib import Path

from clients_harness import IS_CONTROL, command, finish, one_node
from harness import cannot_tell, csv, verdict

pairs = range(7500) if IS_CONTROL else random.Random(1).choices(range(500), k=7500)
payments = [(number, 2 * pair, 2 * pair + 1) for number, pair in enumerate(pairs)]
with tempfile.TemporaryDirectory() as folder, one_node() as client:
    first, second = Path(folder, "first.csv"), Path(folder, "second.csv")
    first.write_text(csv(reversed(payments[:5000]), "payment,from,to"))
    second.write_text(csv(reversed(payments[2000:]), "payment,from,to"))
    if command(client, "load", first)[0]:
        cannot_tell("the first file was refused")
    status, said = command(client, "load", second)
    print(said)
    total = sum(client.export("links", finish(client))["sum"].to_pylist())

verdict(total <= 7500, f"the second load exited with {status}, and the sums count {total:,} of 7,500 payments")
