#!/usr/bin/env python3
# Runs only when named.
"""A flagged account enters a large ring that has 1,200 flagged members, and then another member is flagged.

The manual says to key cases by the flagged account, and that one that enters the giant ring is still reported.
But neither alert has that account in any field: `flagged_members` has only the 1,000 smallest, and `joined` leaves
out whoever was in a flagged ring. With --control, the ring has only 900 flagged members.
"""

import json

from harness import verdict
from newcomer_harness import IS_CONTROL, finish, small_cluster

ENTERING, PARTNER, NEWLY_FLAGGED = 777_777, 555_555, 14_444

with small_cluster() as client:
    client.send([(1, n, 1) for n in range(10_000, 15_000)] + [(PARTNER, ENTERING, 1)])
    flagged = [*range(10_000, 10_900 if IS_CONTROL else 11_200), ENTERING]
    client.send([(account, True) for account in flagged], input="flags")
    finish(client)
    unnamed = 0
    for account, row, name in (ENTERING, (ENTERING, 1, 1), "links"), (NEWLY_FLAGGED, (NEWLY_FLAGGED, True), "flags"):
        client.send([row], input=name)
        alerts = client.get(f"/v1/alerts/{finish(client)}?max_size=500")["rings"]
        print([{key: value for key, value in alert.items() if key != "flagged_members"} for alert in alerts])
        unnamed += f'"{account}"' not in json.dumps(alerts)
verdict(unnamed == 0, f"{unnamed} of 2 alerts do not name the flagged account that caused them")
