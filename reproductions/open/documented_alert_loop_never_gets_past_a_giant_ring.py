#!/usr/bin/env python3
# Runs only when named.
"""Runs the loop of docs/investigating.md that files evidence, on a graph with a giant ring, as that page advises.

A flagged account enters the giant ring in epoch 1, and another gains an accomplice in epoch 2. The loop raises at
the first, and again whenever it is resumed as its comment says. So the second case is never filed.
With --control, the large ring is small enough for evidence.
"""

import itertools
import re
from pathlib import Path

from harness import cannot_tell, verdict
from newcomer_harness import IS_CONTROL, finish, small_cluster, tidewater

blocks = re.findall(r"```python\n(.*?)```", Path("docs/investigating.md").read_text(), re.S)
loop = next((block for block in blocks if "client.alerts(" in block), None) or cannot_tell("the page has no such loop")


class Resumed:
    """The client, with `alerts` going on from what was saved, and ending after epoch 2."""

    def __getattr__(self, name):
        return getattr(client, name)

    def alerts(self, *_, max_size=None, **__):
        epoch, chain = saved[-1]
        return itertools.islice(client.alerts(epoch + 1, after=chain, max_size=max_size), 2 - epoch)


with small_cluster() as client:
    client.send([(1000, 1001 + n, 1) for n in range(5_000 if IS_CONTROL else 120_000)])
    client.send([(1, True), (2, True)], input="flags")
    saved, filed, failures = [(finish(client), client.wait_for(0).chain)], [], []
    for link in (1, 1000, 1), (2, 3, 1):
        client.send([link])
        finish(client)
    for _ in range(3):
        names = {"client": Resumed(), "tidewater": tidewater, "save": lambda *position: saved.append(position)}
        try:
            exec(loop, names | {"file_case": lambda *case: filed.append(case)})
            break
        except tidewater.Error as error:
            failures.append(error)
            print(error)
        except NameError as error:
            cannot_tell(error)
verdict(
    saved[-1][0] == 2,
    f"the loop failed {len(failures)} times, got to epoch {saved[-1][0]} of 2, and filed {len(filed)} of 2 cases",
)
