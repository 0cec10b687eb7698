# A workload without history, and an oracle that halves time

**Measuring and testing.** Make every epoch a pure function of the seed, and check it by halving time.

Any part of any epoch is a pure function of the seed, and 256 epochs of the full-size graph are checked in half a
minute.

## The problem

At full size the initial graph is a billion links. Sixteen producers must each make their share of it on a 4-core
machine that is also running a node, and half of what they send afterwards must remove links that were added up to
90 minutes earlier. A generator that remembers its live links would need 16 GB between them just for that.

It is also easy to write a generator that flatters the job. If only recent links are removed, or only redundant ones,
the expensive case (a cut in the tree that the labels travelled along) never happens.

## What we chose

All traffic is made by windows that slide over endless rows of numbered items, whose links are hashes of their numbers.
An epoch adds the items that enter a window and removes those that leave it. There are 24 windows for each kind of
traffic, with lifetimes from 5 s to 90 min. The generator's state is a few kilobytes at any scale, and a test shows that
every link of the initial graph is removed in the end.

Windows slide by a traffic clock rather than by the second. The clock has two swells and some jitter, so epochs vary
by up to a quarter, and exactly as many links go as come. The hot account has a clock of its own, which runs ten
times as fast during a surge while the account keeps its five million links.

We did not build the alternative, a simulation with state, because it cannot start in the middle: the oracle would have
had to replay it on one thread.

## What comes out

Measured at scale 0.02 and multiplied up, with
`cargo run --release -p tidewater-workload --example statistics -- SHAPE 0.02 6`.

| | `payments` aim | measured | `identity` aim | measured |
|---|--:|--:|--:|--:|
| Live links | 1,000M | 996M | 340M | 345M |
| Largest ring, of 400M accounts | 95% | 95.3% | 5% | 5.2% |
| Rings of two or more | | 0.5M | 80M | 78M |
| Hot account's links | 5M | 5.00M | 5M | 5.00M |
| Changes in an epoch | 2M | 1.93–2.26M | 2M | 1.92–2.24M |
| Relabelled in an epoch | 0.1M | 0.11–0.13M | 1M | 0.94–1.09M |
| Hops from the hot account (not scaled) | 10 | 9 | 39 | 39 |
| Rows made by one core | | 14M/s | | 14M/s |

The figures for `identity` force one thing that is worth knowing. With 340M links among 400M accounts in 80M rings,
nearly every link is a bridge, so 2M changes to bridges would relabel several million accounts, not one. About four
fifths of its changes therefore repeat a pair or close a cycle. The rest cut and re-make trees.

Every 20 epochs a single change renames the largest ring: the smallest account arrives or leaves, or the hot account
joins or leaves a ring with a smaller name. That is 5% of epochs, on purpose, so that p99 cannot hide them.

What is less than lifelike: payers are uniform, since skewed payers would leave far more than 5% of accounts outside
the giant ring; and only a few accounts are opened during a run (5,000 a second, or about 45,000 in chains).

## The oracle

The plain oracle is a hash map of sums and a union-find, run afresh for each epoch. At full size that would be a
billion unions an epoch. The fast one contracts the links that last through a block of 256 epochs, settles the
digest of every component that no changing link touches, and recurses into each half of the block. The digest
allows this: a component's share depends only on its smallest id and on the sum of `mix(account)`.

We thought of a union-find with rollback, the textbook answer, but each thread would need its own copy of 400M nodes.

| Scale 1, 256 epochs, 32 cores | Time | Peak memory |
|---|--:|--:|
| `payments` | 30 s | 9.2 GiB |
| `identity` | 28 s | 12.7 GiB |

The machine had other light work on it. Blocks are independent, so 1,000 epochs is four of them.
The command is `cargo run --release -p tidewater-workload --example oracle -- SHAPE 1 256`.

The fast oracle reads lifetimes from the windows, while the plain one reads the very changes that are sent. A property
test compares the two on random recipes, which checks the generator's two views against each other as well.
