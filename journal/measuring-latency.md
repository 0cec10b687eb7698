# Measuring latency without flattering it

**Measuring and testing.** Fix every due instant in advance, and let skew count against us.

The load generator fixes every due instant in advance, sends no row early, and lets skew between producers count against
us.

## The tail after the due instant

Rows arise evenly up to the close, so one batch must leave at the due instant, and its acknowledgement and the close
both fall inside the latency. It would be easy to hide that by sending the last rows a little early. We send
nothing before it arises. What we do choose is an extra cut at 97% of the period, so that the last batch is small.

The generator makes the next epoch half way through a period. Made at the start, it would take a core from a node on
the same machine exactly while the previous epoch was being finished.

A test pauses a node for six seconds and requires the epochs that were due meanwhile to be late, not only the first.

## Many producers, one schedule

| Option | Error | |
|---|---|---|
| Agree on a wall-clock instant | Our machines' clocks agree only within tens of milliseconds, a tenth of the budget. | |
| Warm-up epochs to estimate offsets | Small, but the first epochs, which are the coldest, would go untimed. | |
| Count from the arrival of epoch 0's announcement | The spread of one announcement over an idle cluster, plus drift. | Chosen. |

A producer that is late closes every epoch late, so the others see its skew as latency. `tidewater check` keeps the
worst latency for each epoch, which is therefore never less than the truth.

## Reading files

`replay` parses with the `csv` crate and `atoi_simd` on one thread. Into a server that only discards batches, it sent
20.4M rows in 2.4 s, or 8.4M a second, on a 32-core machine with a load average of 66. That is four times the full rate
from one producer, so we did not write a parallel parser.

## A client that leaves a quiet node

A fixed timeout is either too long for a paused node, or so short that under load it resends 4 MiB batches to a cluster
that is merely busy. The Rust client waits 50 ms, then probes `/readyz`. While the node answers probes it keeps the
request; if it ignores one for 100 ms, the request also goes to the next node, and the first answer wins.

For announcements no timeout works, since a silent node looks just like an unfinished epoch. The client listens to two
nodes at once. The Python client does neither: it tries one node at a time, and a paused node costs it two seconds.
