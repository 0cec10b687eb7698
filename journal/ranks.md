# Mending a tree when a link goes

**The rings job.** Note neighbours' ranks on links, give hubs slack, and lower a rank only for an orphan.

**Replaced:** the rings job now uses [segments](segments.md), and the code that this page describes, with its `hops`
example, is at commit `2154db2`.

An orphan picks a new parent from ranks noted on its links, hubs stand further down than they must, and a rank is
lowered only when its account is orphaned.

A million links go in every epoch. In `payments` they orphan some 300,000 accounts, nearly all
of which stay in their ring. So how an orphan finds a new parent decides both the work and the tail.

All figures are counts from `cargo run --release --example hops`, with every change arriving at the close and every
digest checked.

## Asking, or noting

We first kept nothing on links, to save memory. An orphan asked its neighbours for their ranks, a few at a time if it
was a hub. That makes a loss cost three hops a level: the news, the question and the answer. Noting a rank in one byte
on each end of a link makes it one.

| Hops, p50 / p99 | Asking (`6646171`) | Noting (`a3156d8`) |
|---|--:|--:|
| `payments` 0.005, 4,000 epochs | 25 / 31 | **13 / 20** |
| `identity` 0.1, 100 epochs | 54 / 79 | **30 / 42** |

Two or three of those hops were saved by [another change](rings-waiting.md) in the same commit. The byte costs 2 GB at
full scale. We had chosen to ask while we believed that a hop cost 1.5 ms. It costs [3 or more](pacing.md).

## Hubs need slack

With shortest-path ranks, a merchant that happens to have a link to the hot account has rank 1. When that link goes it
needs a neighbour of rank 0, and there is none. It falls, and all of its customers with it. So we had an account with
over 16 links take a rank two below its parent's, and one with over 256 three. Its customers then include many of lower
rank.

| `payments` 0.02, 1,000 epochs | Bytes a change: p50 / p99 / worst | Busiest node, % of the mean: worst |
|---|--:|--:|
| Shortest paths (`bdb9320`) | 87 / 349 / 830 | 446 |
| With slack (`1c2cab3`) | 98 / 251 / **364** | **151** |

Surges still cost three times an ordinary epoch. A tenth of the changes are then the hot account's, the whole tree hangs
from those links, and a middling merchant has only one or two customers that near the anchor. We had given the most
slack to the greatest hubs, which need it least. What a middling hub needs is to stand below the great hubs' customers,
who are most of the ring.

| Steps below the parent | Bytes a change, `payments` 0.004, 3,000 epochs: p50 / p99 / worst | Hops, `identity` 0.02: p50 / p99 |
|---|--:|--:|
| 2 over 16 links, 3 over 256 | 54 / 125 / 206 | 22 / 32 |
| 5 over 16 links, 2 over 512 | 47 / 72 / 129 | |
| 5 over 8 links, 2 over 512 | 47 / 75 / 130 | 22 / 35 |
| **5 over 5 links, 2 over 512** (`6084c7b`) | **46 / 71 / 119** | 22 / 35 |
| 5 over 3 links, 2 over 512 | 44 / 90 / 168 | |

It costs `identity` a few hops: at scale 0.1 on 64 nodes its median went from 31 to 35, and its worst of 30 epochs from
45 to 64. These steps were chosen on our own generator. No answer depends on them.

## When to lower a rank

We guessed that an account should always move up to a better parent, or ranks would drift. Then we guessed the opposite,
because the first few hundred epochs looked best with no lowering at all. Both were wrong, and only long runs showed it.

`payments` 0.003, 4,000 epochs, at `e610545`. Cells are bytes a change.

| A rank is lowered | p50 | p99 | Worst |
|---|--:|--:|--:|
| Whenever a neighbour would make it lower | 86 | 278 | 338 |
| Whenever it would gain 2 | 62 | 181 | 240 |
| Whenever it would gain 3 | 51 | 131 | 206 |
| Never | 51 | 696 | 2,577 |
| Never, and a lost account settles below its second-best offer | 49 | 592 | 1,824 |
| Only when orphaned, telling nobody | 52 | 155 | 272 |
| **Only when orphaned, and neighbours are told** | **50** | **119** | **187** |

- **Eager lowering chases short-lived links.** Accounts climb onto the hot account's newest links, which are the first
  to go.
- **With no lowering, all is well for 1,200 epochs.** Meanwhile ordinary accounts' ranks creep up while hubs keep
  theirs. In the end hubs have no neighbours of lower rank, and fall in heaps. A test of 1,000 epochs would have passed.
