# Windows of machines that lose time

**The real machine.** A node's connections share a least window that follows what its link has carried.

## The problem

At [five times the rate](where-the-time-goes.md#five-times-the-rate) on 128 machines, records to and from the slowest
machines waited far longer for [their windows](flow-control.md) than they then took to arrive. A window shrinks when its
echoes are late, and a machine that its host stops for 20 to 100 ms makes them late with no queue at all. The floor was
256 KiB for all of a node's connections, or 12 KiB a round trip for each of 22.

One such machine also held up a save for over 22 s, and input with it. We have no trace of that save. But a slow member
saves through a few delegates, and the floor of the checkpoints' lane is at most 64 KiB a round trip, or 2 to 3 MB/s for
each. In another run, such a member's bundles waited 0.2 to 1 s for their windows.

## Options

| Option | Verdict |
|---|---|
| A floor eight times as high | [Tried before.](epoch-trace.md#what-is-left) It queued 646 ms of records ahead of a heartbeat on a link of 3 MB/s. |
| Go by the kernel's round trip | A machine that stands still delays that as well. Not built. |
| Grow the floor while the quickest echo of all connections is on time, as CoDel would | An idle thin link has quick echoes too, and would then be flooded. Not built. |
| Measure each connection's rate | Each carries a few hundred kB a second, and never shows what it could. Not built. |
| **Measure the whole link's rate, and let the quickest echo say whether it is full** | Chosen. |

Each lane may have in flight what the link has been seen to carry within the lane's target. While some echo of the last
half second was on time, batches and records may have 100 ms of it. One connection's share stops at 128 KiB a stretch,
and is halved by an echo of 200 ms, as before. So a peer with a thinner link has no more to fear from records than it
had. From checkpoints it has four times as much, but only from a sender with a quick link and few busy connections.

## What it gains

| | Before | After |
|---|--:|--:|
| Model: 22 connections of records, each echo up to 100 ms late, MB/s | 12 | 143 |
| The same for four connections of a checkpoint | 1.9 | 21 |
| Real: records' wait for a window on the way to the slowest machine, p90 / p99 in ms | 251 / 524 | 1 / 32 |
| Their time in flight | 64 / 188 | 63 / 91 |
| The same wait, on the way from it | 587 / 962 | 3 / 31 |

The model is in the tests of `transport/window.rs`. The real figures are from one trace each, of two runs on different
machines, with 23 and 46 members. **On quiet machines it gains nothing that we could measure.** With the rule drawn at
random for each epoch, the old one was 4 ± 3% slower at the usual rate, and 2 ± 4% slower and 4 ± 5% quicker in bursts.

## What it costs

In the model, the longest queue on a full link of 3 MB/s rose from 162 to 190 ms, and from 177 to 226 with 127
connections on 12 MB/s. Those come from the first second, before the link is known to be full.

A link may become thin after it has shown a high rate. So we shaped the loopback of five loaded nodes to 100 Mbit/s for
15 s. In two runs each of the old build and the new, there was no election, no new generation and no lost connection.
