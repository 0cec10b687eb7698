# Pacing by what a packet costs

**Progress and the engine.** Rest ten times as long as a packet is measured to take to send. Waiting for each peer's
acknowledgement was slower on real machines.

## The problem

The first traces of 128 machines showed each member receiving about 6,000 packets of records a second whenever the job
was active. On the slowest machines the tunnel then took most of the cores, and workers had 10 to 15% of one for 100 ms.
The rests between flushes came from a table by cluster size, which gave the largest clusters the shortest rests.

## What we tried

One run of `payments` at scale 1 on 128 machines drew six settings independently for each of 165 epochs. The table has a
least-squares fit over both replicas, in ms added to the median. Epochs vary by about 21 ms in apply and 34 in solve, so
the standard errors are about 3 and 5. The code is in [a patch](../experiments/solve/acknowledged-peers.patch) for
d15260c6.

| Setting | In place of | Apply | Solve |
|---|---|--:|--:|
| Rests of 300 µs a packet | 150 | +2 | −6 |
| 450 | | +7 | +4 |
| 900 | | +33 | +8 |
| One unacknowledged packet to a peer, for up to 12 ms | No such limit | +14 | −3 |
| The same for 40 ms, with prompt acknowledgements | | +24 | +5 |
| Holding frames for up to 8 ms while workers are busy | Not holding them | +6 | −7 |
| The grid for more than 3 destinations | More than 14 | +4 | −1 |
| Reports that wait until frames have left | Reports when idle | −3 | 0 |
| Those, and 4 ms apart | 1.5 ms apart | +5 | +1 |
| Rests of 1,800 µs while the epoch is open | 900 | +9 | −3 |

A run of 80 epochs of `identity-skewed` agreed within its noise.

**We had expected pacing by the receiver to win, and it lost most.** It does end the flood. But the last batch needs
eight dependent packets, and each then waits for a round trip. The same build also [probed ahead](probing-ahead.md),
which had removed most of the flood by itself.

A second pair of runs, with the coordinator no longer in the way, drew milder settings. These are the ms added to apply
and solve together, each with a standard error of about 5:

| Setting | In place of | `payments` | `identity-skewed` |
|---|---|--:|--:|
| Rests of 150 µs | 100 | −1 | +9 |
| 300 | | −19 | −1 |
| Rests of 600 µs while the epoch is open | 300 | −5 | −4 |
| 900 | | −6 | +1 |
| The grid for more than 7 destinations | More than 14 | −8 | −8 |
| For more than 26 | | +4 | +5 |
| Reports that wait until frames have left, for up to 40 ms | Reports when idle | −6 | −18 |
| Reports 0.6 ms apart | 1.5 ms | +6 | 0 |

The longer rests in an open epoch also brought the close 5 to 10 ms sooner.

## What we chose

The median machine took 20 to 30 µs to encrypt and write a small packet. Each rank now follows the median of that time,
and rests ten times as long, between 60 and 600 µs. That should also lengthen the rests on machines of one core, where
the tunnel runs inside the write. We have not measured those.

The grid is used from half as many destinations, and reports wait for frames. We bounded that wait by 5 ms times the
growth of the rest, or about 20 ms there. A fixed 40 would slow a job that is never idle, even on loopback.

The work at the start of an epoch is now paced as background work. It begins just when the last epoch's digest is being
recorded.
