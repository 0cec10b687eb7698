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

## The schedule of a benchmark

```text
 start           due
   │ ▪ ▪ ▪ ▪ ▪ ▪ ▪▪│──── acknowledged ──── closed ──────── announced
        batches    └──────────────── latency ─────────────────┘
```

Latency runs from the instant at which an epoch is *due* to close until its announcement reaches the client. Due
instants are fixed in advance, so a backlog, a late acknowledgement and refused input all count as waiting.

An epoch's rows arise evenly across its second, and none is sent before it arises. Each producer sends ten batches
(`--batches`), and one more at the due instant with the last 3% of the rows. Its request to close leaves with that
batch, and counts once all are in. Each epoch's line gives `acknowledged_ms`, `closed_ms` and `latency_ms`, all from the
due instant.

Epoch 0 is not timed. Its line, and `load_s` in the summary, say how long it took from its first row.

## Many producers in one process

With `--producers N`, one `bench` or `replay` process plays N producers, each with its own name, connections and home
node. They take turns across the second, so that each has a batch in every epoch; `--batches` counts the batches of all
together, and with `--burst` all send at the due instant. The process asks for the close once all are acknowledged,
which costs one commit more than a single producer's close.

## Comparing programs

```sh
scripts/shapes.py old=/tmp/old/tidewater new=target/release/tidewater --scale 0.1 --epochs 30 --seeds 1 2 3
```

This runs each program in turn on every shape, or on those given with `--shapes`. It prints a Markdown table of
latency, loading time, the nodes' memory and CPU time, and whether the answers were right. The last program feeds and
checks all the runs, so the others need not know the shapes, though they must serve the same HTTP API. A run that dies
or passes `--timeout` is marked as such, and the rest go on. Its latencies cover only the epochs that were
announced, so they flatter it.

## The workload's options

| Flag | Effect |
|---|---|
| `--rate 2` | Twice the changes, on a graph of the same size. |
| `--burst` | All of an epoch's rows are held back until the due instant. |
| `--hot 0.1`, `--hot none` | The hot account takes that share of the changes, or does not exist. By default it takes 1%, and 10% in epochs 15 to 24 of every 100. |
| `--hot-size 8` | The hot account has that many times its usual links. At scale 0.125, this gives it all 5M. |
| `--no-upheavals` | Leaves out the changes that rename the largest ring. By default, in every 80 epochs, its smallest account arrives at 7 and leaves at 27, and the hot account joins another ring at 47 and leaves at 67. Those epochs' lines say so. |

In the awkward shapes, counts of accounts and changes shrink with the scale, while the sizes of groups stay as they are
until the graph is too small for them. `--rate` applies to all the traffic that grows with the scale, and `--hot-size`
to `hub-loss` and `hub-shatter`. `--hot` and `--no-upheavals` have no effect here. A producer holds its part of an epoch
in memory, at 24 bytes a change, so give `late-graph` many producers or a small scale.

Of N nodes listed, producer `I` of `K` sends to node `I × N / K`, and to the seven after it when it has much to send.
