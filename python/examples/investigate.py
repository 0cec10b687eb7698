"""From a data frame of UUIDs to a frozen ring, with its evidence in a file.

tidewater up my-cluster --ids text --kinds customer,device &
python investigate.py 127.0.0.1:7400
"""

import json
import sys
from pathlib import Path
from uuid import UUID

import pandas
import tidewater

client = tidewater.Client(*sys.argv[1:])

# Who logged in on which device. Customers 0 and 1 share a phone, and 1 and 2 share a laptop. The
# device "unknown" is a placeholder, which would put all 100 customers in one ring.
customers = [f"customer:{UUID(int=number)}" for number in range(100)]
shared = [(0, "phone"), (1, "phone"), (1, "laptop"), (2, "laptop")]
seen = shared + [(number, "unknown") for number in range(100)]
logins = pandas.DataFrame([{"from": customers[who], "to": f"device:{on}"} for who, on in seen])
logins["until"] = pandas.Timestamp.now("UTC") + pandas.Timedelta(days=90)

client.send([("device", 50)], input="hub_limits")
client.wait_for(client.send([(customers[0], True)], input="flags"))
epoch = client.send(logins, input="sightings")

# A service would go on for ever, and store each epoch and chain so that it can resume.
alerts = next(client.alerts(epoch))
for alert in alerts.rings.to_pylist():
    # A ring that has lost its last flag has an alert too. A partial one is left to an analyst.
    is_sure = alert["flagged"] and not (alert["truncated"] or alerts.loading)
    for account in sorted(alert["joined"]):
        if is_sure and account.startswith("customer:"):
            print(f"freezing {account}: {client.path_to_flagged(account, alerts.epoch)}")
    evidence = client.evidence(alert["ring"], alerts.epoch)
    Path("evidence.json").write_text(json.dumps(evidence, indent=1))
