# A slow relay, leader or taker of input

**The real machine.** Move each role that an epoch waits for away from a machine that is short of CPU.

## The problem

A second replica covers for a slow member. Nothing covered for a slow relay, leader or taker of input, and
[the trace](epoch-trace.md) found a slow relay and a slow taker on the critical path of an ordinary run.

## What we chose

- **A relay** is passed over for five minutes once it answers in over twice the median relay's time.
- **The leader** hands over between two epochs once it runs at under three quarters of the median node's speed. It does
  so only with 24 nodes or more.
- **A taker** says in its replies that it is slow, and both clients move to another node.

Each of these moves a role after the fact. Sending everything by two paths would also save the first epochs, but
packets are what a large cluster is short of. That was argued, not measured.

## What we measured

We ran 24 processes on 4 cores of a busy machine, and stopped one of them for three quarters of the time.

| The slow node | Before | After |
|---|---|---|
| The leader | 350 to 600 ms for every epoch | 478 and 361 ms, and then mostly 150 to 250, as with no slow node |
| A taker, or a root | | No effect that showed above the noise |

The noise was large: single epochs took up to 424 ms after the handover. Every digest was right. **We have not shown on
real machines that epochs stay within 300 ms with a slow machine,** and the first one or two of a slow spell do not.

## Each role in turn

The worst epoch, in ms, with one node at a quarter of its speed. The first row is
`sim latency --machines 32 --epochs 32 --starve ROLE`. The second is
`scripts/slow-machine.py --nodes 24 --scale 0.001 --seconds 20`, on 4 cores of a busy machine.

| | A root | The leader | A taker | A member |
|---|--:|--:|--:|--:|
| Virtual time | 170 | 261 | 170 | 127 |
| Processes | 223 | 599 | 133 | 284 |

In virtual time the root and the taker were the same node. With processes, the leader's first three epochs took over
300 ms, and no others did. A node now acts on its stalls up to a second sooner. While the slow member was in the replica
that saves, one checkpoint took 20 epochs, and the next took four.

The guard also showed the leader handing over just as a close arrived, which refused a request. It now waits for the
idle part of an epoch. A successor keeps the office for a minute, since leading may be what slows a small machine.

## A checkpoint's traffic

With 127 connections, even the smallest packets of fragments made a longer queue than the window's target, so none grew
beyond 4 KiB. The target is now at least 0.5 ms for each sender. In a model of a link that is bound by packets, the
share of it that fragments used rose from 20% to 57%. The queue there reached 86 ms, so a checkpoint can still delay an
epoch.

## The rules in full

| Its role | What keeps it from delaying epochs |
|---|---|
| A member of a replica | The other replica announces. In time the member [loses its workers](../crates/cluster/README.md). |
| A holder of fragments, or a voter | A batch waits for three quarters of the nodes, and an entry for half. |
| A relay | Whoever sends through it [times its answers](../crates/ledger/src/relay/slow.rs), and uses another for five minutes if it takes half as long again as the quickest quarter of the relays. |
| The leader | With 24 nodes or more, it [hands over](../crates/cluster/src/leader/successor.rs) between two epochs once it runs at under three quarters of the median node's speed. |
| A taker of input | It [tells producers](../docs/api.md#when-the-cluster-is-overloaded) that it is slow, and the Rust and Python clients move on. |

A node's speed is judged by the processor time that its host steals, or by the time in which its process stands still,
whichever is more. Noticing that takes about a second, so a slow leader makes an epoch or two late.
`scripts/slow-machine.py` times each case with real processes.
