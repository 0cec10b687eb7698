# What the fixes since cef0337 cost

Each [bug's entry](README.md#bugs) has its own costs. These are the ones that every user meets.

## Speed

Three nodes on one machine of 32 cores, cef0337 and the fixed code in turn, three runs of each. Every digest was right.

```sh
tidewater bench --nodes 3 --shape SHAPE --scale 0.02 --epochs 25
```

| Median (range) | cef0337 | 9795621 |
|---|--:|--:|
| `payments`, p50 in ms | 14.8 (13.6 to 15.2) | 17.1 (16.8 to 17.1) |
| `payments`, worst epoch in ms | 21 (18 to 24) | 27 (27 to 32) |
| `payments`, load in s | 7.6 (6.4 to 7.6) | 7.2 (7.0 to 7.4) |
| `identity`, p50 in ms | 18.1 (17.9 to 19.6) | 19.7 (19.5 to 20.3) |
| `identity`, worst epoch in ms | 28 (23 to 39) | 25 (25 to 30) |
| `identity`, load in s | 3.5 (3.3 to 3.7) | 3.6 (3.0 to 3.7) |

So an epoch takes about 2 ms longer. We take that to be the
[commit of its announcement](bug-honest-force-contradicts-an-announcement.md), but did not time the fixes apart. A
commit costs more on many machines, or on slower disks, and that has not been measured.

## Formats

**Nothing that cef0337 wrote is read.** A node, and `salvage`, refuse its data folders with one line and leave them
untouched. So does the Kafka connector its progress. Nodes of the two builds do not connect. There is no upgrade but to
send the input to a new cluster.

## Availability

- Nothing is announced without a leader, even with two replicas.
- Status, and whatever asks for "the latest epoch", waits for a round trip to a majority.
- A data folder that was copied has no vote until it has caught up. If that leaves no majority, it takes `vouch`.
- Input for later epochs gets an eighth of the room, and a batch that could never fit gets `413`.
- The Kafka connector stops where it cannot prove what was applied.
