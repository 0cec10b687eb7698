# What workers, packets and bytes cost

**Progress and the engine.** Gather small deliveries until the close, let frames share a header, and pack edges, labels,
ids and probes.

## The problem

On three nodes, 512 workers took 2.4 times the CPU of 12, at 40,000 changes an epoch. The job sent 122 to 284 bytes
between nodes for a change, against an aim of 70. On the worst ordinary graphs, 12 MB passed through worker 0 after each
close.

## Steps and packets

A profile showed no hot spot. The extra time was spread over opening frames, the allocator, locks, and the kernel's work
for five times the packets. **We had suspected the idle operators of unused inputs, and they did not show.** A trace of
an epoch of 9,400 changes had 13,700 steps of 24 to 43 µs, and two thirds were in phase 0, with 11 records each. So the
cost is the number of steps, each of which begins with a cold cache.

Until a close, a rank now *gathers*. A worker is woken by 8 KiB of mail, or every 8 ms, and a rank of many workers waits
250 µs for each. Small packets wait 8 ms too. Work at the start of an epoch waits a quarter as long, so that it suits
short epochs. An input also unpacks several small batches in one step, where it took a step for each.

The figures are for `ordinary`, seed 2, at scale 0.01, on three nodes of 512 workers. Each pair ran side by side on a
busy machine.

| | µs a change | Packets an epoch | Bytes a change |
|---|--:|--:|--:|
| Before | 86, 85 | 3,140, 3,870 | 204, 202 |
| Shared headers, and gathering only after phase 0 | 74 | 1,780 | 192 |
| With gathering in phase 0, and packed probes | 70 | 1,470 | 183 |

With 12 workers the first of those changes gained nothing, since the benchmark sends only ten batches an epoch. The
simulator's 16 machines took 25 ms from the close to the last verdict both before and after.

What is left is about 1 ms for each worker in each epoch. Every worker takes part in about 15 hops, however few its
changes. That is most of so small an epoch, and about 3% of one at scale 1.

## Bytes

These are a change's bytes in records, counted in `cargo xtask sim lockstep` at scale 0.02, before ids and probes were
packed:

| `ordinary` | Ends | Probes | Compaction | Solving |
|---|--:|--:|--:|--:|
| Seed 1 | 77 | 109 | 125 | 13 |
| Seed 2 | 65 | 60 | 107 | 1 |

**So packing cannot reach 70.** With random ids the ends alone take that, since each goes to its owner and then to its
home.

| Change | Before, bytes | After |
|---|--:|--:|
| A frame's overhead, after the first for its node | 11 | 4 |
| An edge, with 512 workers | 6 | Under 3 |
| A giant ring's label | 6 | 0.5 |
| An end, if ids are under 2³² | 18 | 10 |
| An end, with random ids | 18 | 18 |
| A leaf's probe, whose boundary its receiver works out | 52 to 61 | 35 to 44 |
| A withdrawal, from the owner on | 23 | 7 |

| MB after the close, at scale 0.004 | To the busiest ranks | To all |
|---|--:|--:|
| `ordinary`, seed 1 | 22.7 → 13.2 | 101 → 73 |
| Seed 2 | 12.7 → 8.8 | 80 → 70 |
| Seed 3 | 15.8 → 9.4 | 86 → 62 |
| `payments` | 9.6 → 6.6 | 61 → 56 |
| `identity-skewed` | 8.0 → 6.2 | 66 → 62 |

On five fresh seeds of `ordinary`, 8101 to 8105 at scale 0.05, every epoch had 2 barriers. The means were 16.3 to 19.0
hops, with 1.6 to 4.1 MB to the busiest ranks and 26 to 44 MB to all.

## Not done

**An almost empty epoch is no cheaper.** With 200 changes in each, the workers' threads had under a third of the CPU.
The rest went to the ledger's log, the control thread and packets.

**The edges still go to worker 0.** There are under twice as many as sets, so a layer of workers that dropped cycles
would add a hop to save less than packing does. To send them before the close, a worker would have to take back each one
whose segment then split. [The second design](fresh-rings.md) keeps such edges from one epoch to the next.
