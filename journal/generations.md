# One cure for every failure: a new generation

**Durability and recovery.** Cure every failure by restoring a checkpoint and replaying, after 2.5 s of silence.

Whatever goes wrong, the leader commits a new list of seats, and they restore the last checkpoint and replay the ledger.

## The problem

When a node dies in the middle of a loop, its workers' state is gone, and so are the records and
progress counts that it held. Writing those counts off would let an epoch complete early, with a
wrong answer. Something has to be computed again, and the question is how much.

## The options

We built only the last. The others fell to argument, not to measurement.

| Option | Why not, or why |
|---|---|
| Restore only the lost workers, and have the survivors resend what they had sent | Every message must be logged. A job's inner state may depend on the order of its records, so the restored workers would not send what the survivors have already used. |
| Repair the generation in place, changing the progress tree as needed | A seat's later reports could overtake its earlier ones, which is one of the known ways to make a frontier run ahead. |
| **Throw the generation away** | Costs a restore on every node. In return the engine knows nothing of failure but a number on each packet, and a wrong guess about who is alive cannot give a wrong answer. |

[Replicas](replicas.md) hide that cost where it matters.

## What follows from it

**The feeder is a cursor, not a listener.** It walks the ledger's state by epoch and batch. Live
input, a replay and a node that caught up from a snapshot are one code path. Which seat feeds a batch
is a function of the batch and the generation's record: the node that took it, which still has it in
memory, or else a seat picked by its serial number. Exactly once needs no bookkeeping.

**Announcing takes no Raft round.** A digest is a function of the ledger, so every seat announces as
soon as its engine says so, and a replay is compared with what was announced instead of replacing it.
Committing each announcement would have put one more commit inside every epoch's latency. The price
is that after a restart nobody knows what was announced. A node therefore refuses to name "the
latest epoch" until it has announced all that were closed when it started. Announcements older than
the checkpoint cannot be recomputed, so each checkpoint carries the last 300.

**A look-up of several steps names its generation.** Inner names, such as a ring's handle, may differ
after a recovery. Mixing two generations' answers could give a wrong one, so the look-up starts again.

## Who is gone?

Nodes report to the Raft leader five times a second. The timeout trades needless generations
against waiting. These are the same 500 simulator seeds, with storms of every kind of fault:

| Silence allowed | Generations started | From the last fault to all work done: p50 / p99 / worst |
|---|--:|--:|
| 1 s | 2,719 | 4.3 / 9.9 / 11.2 s |
| **2.5 s** | 2,219 | 5.0 / 13.0 / 17.3 s |
| 5 s | 2,023 | 7.2 / 17.6 / 22.4 s |

The simulator's state is tiny, so it shows a generation as nearly free. A real one reloads every
worker. We took 2.5 s: it saves most of what 5 s does, and outlasts an election.

Four guards keep a busy node from being taken for a dead one. A leader that was itself held up
excuses everyone for that time. Links are judged by pings missed, not by seconds. Reports are
sent from the control thread, which does no work that grows with a payload. And the timeout grows,
up to 10 s, with the input that a new generation would have to replay.

A node that keeps failing waits twice as long each time before it is seated again. Paused for 4 s
in every 12, twelve times over, one node of three caused **25** generations without that rule and
**6** with it, the first included. Every node counts the strikes from the generations' own records,
so a new leader remembers them.

On five processes on one 32-core machine, which was busy with other work (load average 60 to 90), with
the first version's job at scale 0.005 and a checkpoint of 311 MB, all 90 epochs were right:

| Event | Latency of the epochs that followed, ms |
|---|---|
| A follower is killed | 4008, 3065, 2120, 1162, 191 |
| It returns, and is seated just after a checkpoint | 726, 31 |
| The leader is paused for 5 s | 3232, 2268, 1296, 331, 40 |

Taking a node back is optional, so at first it waited until the cluster had no backlog. Rereading
that rule, we saw that a cluster overloaded *for want of that node* would never take it. A test
confirmed it. The wait is now 30 s at most.

## Keeping it to √N

At first every node reported straight to the leader, and a stalled seat pinged everyone: 5,000
reports a second at 1,000 nodes, and a million pings a round. Above 32 nodes, reports now go through
one relay for each row of a grid, and the leader asks any node whose reports it misses to come
direct. A stalled seat pings its row and column, and whoever its engine is waiting for.

We guessed that this would find every broken link that mattered. The simulator, at 36 machines with
partial partitions that never heal, showed three ways in which it did not:

1. **A seat could reach its neighbours, but too few holders of fragments,** and so never finished
   reading. Nobody complained. Now a seat whose reads are getting nowhere pings everyone.
2. **Broken links came to light one at a time,** at a generation and 4.5 s each: 4 of 400 seeds
   missed the 30 s. Now one unanswered ping to a live node widens the search to everyone.
3. **Two healthy nodes took turns being evicted, for ever.** Each was cut off from the same third
   node, and only that one had noticed. The evicted node looked healthy, and was seated in the
   other's place. Now a node that loses its seat over a link pings everyone until it has one again.

All 400 then passed. The worst took 26 s, against 23 s when everyone pinged everyone: the saving
has a price in the rarest case.

The same change made the leader wait 400 ms before mending a node's announcements, so as not to
answer reports that had merely crossed with the news. A test then caught a restarted node, running
a deliberately wrong job, announcing its own digest for an old epoch before it had heard the true
one. A node that has just come back is now told at once.

## What is not solved

- A look-up that asks every worker still goes from one node to every seat.
- Taking a node back is a generation like any other, so with one replica it pauses announcements for
  a restore. Starting the new generation beside the old would avoid that, at twice the memory.
- A failure between a bulk load and its first checkpoint replays the whole load.
