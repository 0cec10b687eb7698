# Checks for overflow in a release

**The real machine.** A release checks the arithmetic of all our own crates. The cost is too small for the scorecard to
show.

[Labels wrapped](bugs/labels-wrapped-on-a-crowded-shard.md) only in a release, since the tests' builds check, and no
test was large enough. So the profiles `release` and `quick` now check too. Dependencies are built as before.

## The cost

`scripts/scorecard.py --no-counts --shapes ordinary team --seeds 7 --scale 0.05 --team-scale 0.002 --epochs 24
--epoch-ms 400` ran three release builds in turn, three times each, on 32 idle cores. The second and third also have
[wide labels](wide-labels.md), their assertions, and the
[smaller lists of a repair](bugs/a-few-removals-killed-a-full-node.md).

| | Before | After, without checks | After, with checks |
|---|--:|--:|--:|
| `ordinary`: CPU for a change, µs | 24.1, 25.6, 26.5 | 25.8, 26.2, 26.7 | 25.7, 26.1, 26.3 |
| `ordinary`: median latency, ms | 33.4, 35.9, 35.9 | 33.1, 36.0, 37.7 | 35.4, 35.5, 35.5 |
| `ordinary`: the job's bytes for a change | 78.7 | 78.9 to 79.3 | 78.9 to 79.2 |
| `team`: CPU for a change, µs | 97.9, 100.4, 101.1 | 99.9, 103.8, 105.8 | 102.1, 104.5, 105.0 |
| `team`: median latency, ms | 91.6, 92.5, 93.1 | 91.5, 95.7, 97.8 | 94.4, 94.6, 94.8 |

The checks alone are within the noise. All the changes together cost `team` about 4% of CPU and 2 ms, and `ordinary` 2%
or less. At this small scale much of the CPU is a fixed cost of each epoch, so the share may be larger at full size.

## What a check does when it fails

In the job it halts the job before the epoch is announced, and that now includes
[the forecast](bugs/a-panic-in-the-forecast-ended-the-node.md). Anywhere else it ends the node. So a number that a
client chooses must never overflow. `extreme_numbers_overflow_nothing.py` gives the extremes of each type to every input
and to the numbers of every route, but for those that change builds, nodes or backups. It found no panic, with either
kind of id.

## Casts

A cast is not checked. We read each narrowing cast in the job and the engine, and listed those of the other crates.

| Kind | What we did |
|---|---|
| The length of a column, or an index in one | Nothing. `push_zeros` keeps it within 32 bits. |
| A worker, as a `Home` | The job refuses to be built with more workers than fit. |
| A number that is read back from a packed table | Nothing. It was written from the same type. |
| A load's and a conversion's counts of ends, a verdict's size, a position in a segment | They are checked now. Each had a bound elsewhere. |
| A read's limit | It saturates. |
| A shard's count of changes since the last survey | It saturates. A job with no stage never resets it. |
| In other crates: nodes, ranks, partitions, hashes, and fractions from floats | Nothing. |

Three durations are cast to milliseconds or ticks in 32 bits: in `raft/leader.rs` and `state/mod.rs` of the ledger, and
in `broker/native.rs` of the connector. Each would need a span of weeks or more, and we left them.
