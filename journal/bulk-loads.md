# A bulk load's claim to a checkpoint

**Durability and recovery.** Mark a bulk load in the ledger as it closes, so that no restart can cost it its checkpoint.

The close of a bulk load marks it in the ledger. Every generation cuts its state there, and no seat announces it while
the mark stands.

## The problem

We had [promised](slow-recoveries.md) that a bulk load is announced only once its checkpoint is sealed. With 35M rows on
three nodes and one restart during the load, it was announced with none, and the next restart then cost 35 s.

We took it for one bug. Writing the tests showed three, and each was a fact that only lived in some node's memory, or in
one generation:

| The fact | Where it was | How it was lost |
|---|---|---|
| A checkpoint is to be cut at this epoch | In the ledger, but for one generation | A new generation dropped it, and a leader could plan only for the open epoch. |
| This epoch needs a checkpoint at all | In the leader's next tick | If the last batch made the epoch large and the close came within 50 ms, there was none, **with no fault at all.** |
| Its announcement must wait | In each node's own timing of the epoch | A restarted node had not seen the close, announced at once, and told the others. |

## The options

These were argued, not measured.

| Option | Verdict |
|---|---|
| Let every pending checkpoint pass to the next generation | Cures only the first. It would also tie every recovery to an old cut, where a new one is better. |
| Let the leader plan a cut at a closed epoch, and start a generation for it | Computes the load twice even when nothing failed. |
| **Decide at the close, in the ledger** | All nodes agree, before any seat can have passed the epoch. |

So whether an epoch is a bulk load is now a function of the log. It used to depend also on the epoch having taken 300
ms, which no two nodes agree on. In its place the epoch must be at least half as large as all that came before, so that
the checkpoint that it waits for is in proportion to it. That alone made a job with a tiny state and heavy steady input
wait for a checkpoint in every epoch, so it must also be
[over twice any recent epoch](last-stalls.md#steady-input-passed-for-a-bulk-load).

The hold moved from each node's announcer to the seats. A node can hear of an epoch before its copy of the ledger has
the close, but a seat never can, and every announcement starts at a seat. That deleted the module `embargo`.

A cut costs nothing until a key changes, so every replica makes it. If the one that was to save fails, the ledger hands
the checkpoint to the oldest that still runs, which may have finished already.

## What went wrong

The old hold ended after 20 s in any case, and we removed that as a special case. 2,500 seeds agreed. But few of their
epochs were bulk loads, so we changed the thresholds for one build until nearly all were, and that found three stalls:

| Found in | What happened | Now |
|---|---|---|
| 4 of 2,000 seeds | A seat with a full disk and a broken link could compute, but reached too few disks to store a chunk. | A seat that stores nothing for 15 s, and for as long as the load took, abandons the checkpoint. The ledger records that, so it too is the same for all. |
| 1 of 6,000 | The replica that was to save had died, and was left in place until another could spare its nodes. | That change no longer waits while a bulk load does. |
| 1 of 3,000 | The first kind, twice in a row. | There is one bulk load at most between two sealed checkpoints. |

## What it taught us

A promise that must outlive a restart cannot rest on anything that a node has merely seen. And a timeout that looks like
a special case may be hiding several: before removing one, make the rare path the common one, and see what it was
covering.
