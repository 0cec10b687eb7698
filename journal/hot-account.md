# The hot account

**The rings job.** Keep a hot anchor's links on its neighbours' workers.

**Replaced:** the rings job now uses [segments](segments.md), and the code that this page describes, with its `hops`
example, is at commit `2154db2`.

A hot anchor's end of each link is kept on the worker of the other end, so its own worker never hears of the change.

One account has 5M links, and at times takes a tenth of all changes.

## The problem

At first its links were in pages, all on one worker. We expected that to be enough, and put off anything more. Then we
counted the bytes in and out of each of 64 nodes, with `cargo run --release --example hops -- SHAPE 0.1 30 64 100`. In
the surges the busiest node carried up to twice the mean, and that share grows with the number of nodes.

## Options

We argued these, and built only the last.

- **Pages on other workers, by hash.** Every message would still pass through the hub's own worker.
- **Stand-ins that are ordinary accounts,** linked to the hub. Any `u64` may be a real account, so every id would have
  to be wider.
- **Deputies for any hub.** A hub that loses its parent needs a neighbour of lower rank, and those would be spread over
  all workers. That takes a protocol of its own, racing with the falls of those neighbours.
- **Deputies for anchors only.** An anchor has no parent, so nothing that happens to its links can move it, and a deputy
  can act alone. The best linked account of the initial graph is its ring's anchor, so this covers the account that
  matters.

## What it gave

Epochs 16 to 21, in which the hot account takes 10%. Cells are the busiest node's bytes as a share of the mean.

| | Epochs 4 to 8, at 1% | On one worker (`86d4293`) | Spread (`6084c7b`) |
|---|--:|--:|--:|
| `payments` | 117 to 126% | 153 to 163% | 121 to 125% |
| `identity` | 127 to 185% | 195 to 212% | 134 to 218% |

In `payments` the surge no longer shows. `identity` is uneven with or without it, we think because a large piece is
gathered in one place. The second commit also changed [the ranks](ranks.md), which cut `payments`' traffic in a surge to
a third. That, and not the hub's own load, was most of what a surge cost. We have not timed either change on many
machines.

## What it does not do

- A hub that is not its ring's anchor stays on one worker. So does an account that becomes hot in a ring that already
  has an anchor.
- When a spread hub is relabelled, its deputies share the broadcast. But its links then all go back to its own worker in
  the same epoch, which we expect to take longer than the sharing saves. We have not measured such an epoch at full
  size.

## On real machines

Our first pair, at scale 1 on 16 machines, gave a p99 of 139 ms with the account and 77 without. That is 1.8 times, and
the aim is 1.25. We suspected the extra orphans, since a tenth of all changes then touch the anchor. But each run had
100 epochs, so its p99 was its second worst, and the hosts took twice as much processor time during the first.

So we measured before changing anything: three pairs in turn, 300 epochs each, at 16 machines' share of the load. The
generator scaled the account down with the graph, so it gained `--hot-size`, which keeps all 5M links.
[Over the 900 epochs](runs.md#the-hot-account) the p99 was 117 ms against 99, or 1.18 times, and the
medians were the same. The single pairs gave 0.91, 1.64 and 0.79. **One pair says more about the hosts than about the
account,** and we should not have drawn a conclusion from one. What the account does cost shows in CPU, 2 to 19% at the
median node.
