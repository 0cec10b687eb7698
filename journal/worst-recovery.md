# Recovery from two faults at their worst moments

**Measuring and testing.** Time two faults at their worst moments.

Seven nodes run `payments` on one quiet machine of 32 cores. When about nine tenths of a checkpoint have been sent,
three are killed, the leader among them. They return as soon as the rest have begun a new generation. Once they serve, 3
to 4 s after the first fault, three others are killed for good, the new leader among them.

```sh
scripts/worst-recovery.py --scale 0.1 --during steady     # or --during load
```

These are three runs of each at a0a74c4, in seconds. In every run the checkpoint was still unsealed at the last fault,
and every digest was right.

| Checkpoint | Scale | Last fault until the closed epochs are announced | Until an epoch takes under 1 s | Refusing input | Load without a fault |
|---|--:|--:|--:|--:|--:|
| Under steady input | 0.04 | 7.1, 7.4, 6.8 | 11 to 13 | 8 to 9 | 13.7 to 13.9 |
| Under steady input | 0.1 | 10.9, 10.5, 11.8 | 21 to 24 | 16 to 19 | 33.6 to 35.7 |
| The same, at ef36341, after a change to the bound | 0.1 | 10.9, 10.8, 11.7 | 21 to 29 | 17 to 24 | 32.6 to 36.4 |
| The load's | 0.04 | 15.4, 15.4, 14.6 | 16 to 17 | 14 | 12.1 to 13.8 |
| The load's | 0.1 | **39.2, 36.4, 35.9** | 37 to 40 | 35 to 38 | 30.7 to 32.8 |

**The last row misses the 30 s.** That is [the open bug](bugs/failure-repeats-a-bulk-load.md): four nodes compute the
whole load again. Under steady input, they restored the load's checkpoint and replayed about 110 epochs at scale 0.04,
and 90 at 0.1.

**Input refused** is the time for which `status` said so, asked of a random node about 30 times a second. It never did
during a load without a fault. After the faults the reason was
[the bound on the replay](../crates/cluster/README.md#a-bound-on-the-replay), except for about 30 s of the last row,
when it was the forecast of memory. The producer had nothing to send while it waited for its load.

**Not measured:** cef0337 under the same faults, a last fault late in the recovery, and scale 1. The nodes share one
disk and talk over loopback, and the four that are left have all 32 cores, so separate machines would lose more.
