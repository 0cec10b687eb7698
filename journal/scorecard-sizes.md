# What the scorecard runs and counts

**The real machine.** The scorecard has the sizes at which the aims for speed are stated, a short form, and a baseline
for each. It counts bytes by their use.

## The problem

[The first scorecard](scorecard.md) ran three nodes at scale 0.03, and summed all that they sent. The aims are stated
for eight nodes at scale 0.15 and five seeds, and for the job's bytes and the checkpoints' apart. It also lacked `team`,
and had no form for a few cores.

## Sizes

We ran release 63785029, built without link-time optimisation, on a quiet machine of 32 cores. Each form ran once, so we
do not know its spread. The counts after the close are of a later commit with the same algorithm.

| Form | Takes | `ordinary`: µs a change | Job's bytes | Checkpoints' bytes | Barriers | Hops |
|---|--:|--:|--:|--:|--:|--:|
| 8 nodes at 0.15, worst of five seeds | 592 s on 32 cores | 41.3 | 284 | 2,253 | 5 | 31 |
| 3 nodes at 0.01, worst of two | 93 s on 4 cores | 25.4 | 158 | 2,403 | 6.7 | 47 |

The aims were set from graphs that cost 22 to 27 µs, 165 to 190 bytes for the job and 840 to 1,300 for checkpoints.
**The worst of five drawn graphs is half as costly again, or more.** The worst of fresh seeds also varies from one draw
to the next, so two designs must be given the same `--seeds`.

The short form keeps the order of the shapes in barriers and in the job's bytes. Its foretold times are too long, since
bytes that do not grow with the scale are multiplied by 100. It foretells 2,092 ms for `identity-skewed` once behind,
where the full form has 823.

`team` at its usual rate would send 1,000 rows an epoch in the full form, and the nodes' fixed costs would hide the
rest. On busy cores the short form gave 160 µs a row at 20 times that rate, and 92 at 50 times. We chose 50. Its links
then last a few minutes, so this says nothing of months of history.

## Bytes for checkpoints

Dividing a window's bytes by its changes would give a design that seldom saves a score of nothing. So they are counted
from the end of one save to the end of a later one, over the epochs that those added. A run with one save has no figure.
Bytes written are still counted over the window, and have that weakness.

## The guard

`crates/sim/tests/lockstep.rs` bounds the barriers, hops and bytes of five runs at scale 0.004, in 13 s. Two runs of a
seed gave the same counts to the last digit. It also fails if a count falls below 70% of its bound, so that a gain gets
locked in, and a yardstick that sees nothing cannot pass. `acceptance/test_scorecard.py` bounds the job's bytes between
real nodes. Checkpoints' bytes are not guarded, because saves are timed by the machine's speed.

## The scripts

The scorecard replaced `cost.py`, `shapes.py`, `epochs-and-load.py` and `slow-machine.py`, which older entries name. Of
their work, `fill.sh` times a load of CSV, and `cargo xtask sim latency --starve` slows a node by its role. The other
scripts time recoveries, overload, backups, TLS, paths, exports or other systems, which the scorecard does not.

## What format 19's fixes cost

An early run had shown `ordinary` at 139 to 159 ms against the release's 106 to 116, on a machine that lost more CPU
meanwhile. So the two ran alternately, three times each, on a quiet machine of 32 cores: eight nodes, 25 epochs,
`ordinary` at scale 0.08 with seed 917162, and `team` at 0.002 with seed 1. Every answer was right.

| | Release 63785029 | With the fixes |
|---|--:|--:|
| `ordinary`, p50 in ms | 57, 61, 63 | 63, 61, 61 |
| Its CPU seconds after the load | 147, 145, 152 | **153, 158, 155** |
| `team`, p50 in ms | 144, 141, 149 | 146, 145, 150 |
| Its CPU seconds after the load | 79, 77, 81 | 79, 79, 81 |

The latency did not recur, though this load is lighter. Plain links take about 6% more CPU. We suspect the operators
that `keyed_links` and `pair_changes` put in their way, and then the second pricing of each batch, but measured neither.
