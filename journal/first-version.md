# The first version: smallest label, with ranks

**The rings job.** Start with the smallest id as the label. Renaming the giant ring took seconds.

A plain, careful algorithm ran end to end in tens of milliseconds an epoch, and showed that renaming the giant ring
would cost seconds.

It is commit `1f219e0d0728c6749278b538a6f4d28292578fe8`, in `crates/rings/src/labels`. Later versions are measured
against it.

## The problem

Label propagation handles added links by itself, because labels only fall. A removed link is the difficulty: accounts
that were cut off keep confirming each other's stale label. We wanted the simplest cure that we could defend, so that
the rest of the system could be tested and so that later gains would be over a fair baseline.

## What we chose from

Before the design we simulated five algorithms in lock step, on 4M accounts and 20,000 changes an epoch. Two were
simple enough. Cells are p50 / p99, with 1.5 links an account.

| | Rounds | Messages for each change |
|---|--:|--:|
| `reset`: each account has one parent, and a cut resets the subtree | 79 / 97 | 14 / 486 |
| `cached`: an account is lost only when no neighbour of lower rank is left | 72 / 93 | 10 / 67 |

We built `cached` alone, since its p99 is seven times better for little more code, and changed four things.

- **Two waits, not seventy.** Forty lock-step rounds with no work in them had cost 316–426 ms on 64 machines. So time is
  `(epoch, phase, hop)`, and hops run free. Losses spread while the epoch is still open. After one wait labels spread,
  and after another they are published. The first wait is what stops a stale label from being offered.
- **One bit on each link, not a rank.** A rank is fixed when a label is taken, so an account needs to know only whether
  a neighbour supports it. Half a link is then 16 bytes, with a 63-bit sum.
- **Ids break ties between ranks,** so one end of every link supports the other, and fewer accounts are lost.
- **Only a lost account with no smaller neighbour proposes its own id.** Any other is sure to hear a better label.

We did not measure these four one by one.

Running free has one trap. The two ends of a link see an epoch's deltas in different orders, so a link that is removed
and added again may vanish for a moment at only one end. If that end is lost in that moment, the other is never told. An
account therefore repeats its loss over any link that comes back. Taking that line out fails both property tests within
two seconds; with it, 20,000 cases of each pass.

## What it measured

Scale 0.01 (4M accounts, 20,000 changes an epoch), 70 epochs, seeds 21, 22 and 23, on one otherwise idle machine of 32
cores. Ours is three node processes with 32 workers in all, durable input and HTTP, timed from when an epoch is due:

```sh
tidewater bench --nodes 3 --shape SHAPE --scale 0.01 --epochs 70 --seed SEED
```

The peer is differential-dataflow 0.26.1's prioritised `propagate_at` on 16 workers in one process, given the same rows
already in memory, with nothing durable. Each cell has the three seeds, in milliseconds. With 70 epochs, p99 is the
worst.

| | p50 | Worst | Epochs over 300 ms | Peak memory, GiB |
|---|--:|--:|--:|--:|
| `payments`, ours | 12, 13, 16 | 4,232, 4,642, 6,586 | 11, 11, 12 | 11.0, 10.6, 11.7 |
| `payments`, peer | 902, 992, 962 | 7,196, 7,146, 8,768 | over half | 13.7, 14.3, 15.2 |
| `identity`, ours | 20, 25, 32 | 123, 151, 197 | 0 | 2.9, 3.0, 2.9 |
| `identity`, peer | 119, 137, 152 | 427, 533, 879 | 4, 4, 5 | 1.9, 1.8, 2.1 |

Every one of our digests matched the oracle; the peer's answers were not checked. Our memory is the sum of the three
processes' peaks, read after about 65 epochs. During our third run the machine's host was short of CPU.

The comparison favours us in two ways: we had all 32 cores, and we work on rows as they arrive through the second, while
the peer gets them all at the end. Holding our rows back too (`--burst --no-upheavals`, 15 epochs) gave a p50 of 23, 28
and 41 ms on `payments`, and 34, 35 and 50 ms on `identity`. It favours the peer in one: a slow epoch of its own never
delays its next.

## Why it had to go

The label is the ring's name, so a new name floods the ring. On `payments`, a smaller account's arrival took 457–661 ms.
Its departure took 2.9–6.6 s, because all 3.8M accounts are lost and must elect another, and the next several epochs
queued behind it. That was at a hundredth of the target size, and our workload does one or the other every 20 epochs. No
tuning would close that gap: the label must stop being the name.

Two lesser costs were accepted on purpose. A renamed ring goes into the feed as a move for every member, and a page of
members is found by reading every account on every worker.

## What testing it found

On 1, 2, 3 and 5 processes we compare every digest, the folded feed and sampled look-ups with the oracle, and kill every
node at once under load, four times a run (`crates/program/tests/processes`). We had expected bugs
where the layers first met. These tests found none. The first `bench` found one: the client could
panic if its runtime shut down while it was waiting for an announcement.

The README's first command, `cargo run --release -- demo`, does not work at that commit, because the workspace has
several programs. There, add `--bin tidewater`. A test now runs the README as written.
