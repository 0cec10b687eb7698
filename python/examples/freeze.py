"""Freeze a fraudster's ring, but only once it is final: python freeze.py HOST:PORT[,...]"""

import sys

import tidewater

FRAUDSTER = 1000
client = tidewater.Client(*sys.argv[1:])

# The fraudster shares a card with 1001, who shares a phone with 1002 and once did with 1003.
epoch = client.send([(FRAUDSTER, 1001, +1), (1001, 1002, +1), (1001, 1003, +1), (1001, 1003, -1)])

# The batch is saved, but its effects are still spreading. Acting now could freeze 1003, who is
# innocent, or miss 1002. An announcement means that this epoch's rings will never change.
client.wait_for(epoch)

ring = client.ring(FRAUDSTER, epoch)
for account in sorted(client.members(ring)):
    print(f"freezing {account}")
