# Computing before a close is final

**Durability and recovery.** Beginning an epoch at its first commit gains 10 ms. It is built, and not yet in the
product.

## The problem

An entry is final only after a second round, which records its commit. That guards against machines that go back in
time, and costs 10 to 20 ms on 128 machines. Only what a client hears has to wait for it.

## The design

Each node applies committed entries to a second copy of the ledger's state. When that copy shows the open epoch closed,
a member feeds the rest of its share and closes the epoch in its engine. It then does nothing more until the close is
final.

It runs ahead only in the plain case: it has no backlog and no pause, the epoch is not a cut, no data is unreadable, and
its last batches are in memory, which [pushing](ledger-rounds.md) makes usual. Otherwise it waits as before, and members
need not agree.

The root's own view is no proof, since another member may have fed from an entry that was later lost. So each member's
hash of its share rides up the progress tree, and every member compares the sum with the final epoch before it takes the
epoch for complete.

## Options that lost

| Option | Why |
|---|---|
| Each member sends the hash of the whole epoch as it saw it | A batch that is sent again lies in another blob, and so has another feeder. Two views with one hash could feed it twice, or never. |
| The ledger compares the sum when it applies the record | It needs a new command, which an upgrade's trial may not use. The proposer has the same final state. |
| Predict what the entries will do, with no second state | It would repeat the rules for ids, room, votes and descriptors, and each wrong guess would cost a recovery. |

## What it gains and costs

In [virtual time](latency-guard.md), on 64 machines with two replicas and no checkpoint, the step from the last batch's
storing to the close fell from 24.7 ms to 15.0, and the whole from 141 to 131. On 128 machines, with checkpoints, that
step fell from 30 ms to 19.

Our first version was slower, at 147. A member took an epoch that it had closed early for part of a backlog, and so made
no early cut-off in the next.

The second state doubles the ledger's memory, of which batch ids can be the most. So clusters of up to 48 nodes, whose
rounds are short, do without.

In the story `a_result_from_other_batches_than_the_final_ones_is_never_announced`, two machines go back in time and an
entry that the leader has fed is lost. With the check taken out, a wrong digest is announced.

## Why it is not in the product

The code, with its story and its text for the documents, is [a patch](../experiments/running-ahead.patch) against
`773f2bb9`.

With it, `cargo xtask sim cluster --edition 11 --tight-disks --seed 820701` fails, and the test command runs that seed.
After a resize to three nodes, each disk has 2.08 MB free, and keeps 2.10 MB for the next checkpoint. Input is refused,
the open epoch never closes, and no checkpoint is taken. We think that the patch only moves the run into that state, and
that the disk budget is at fault, but have not shown it.

The simulator also found that a member which had run ahead asked to be woken without end, once its cut-off was due. The
patch has a fix for that, after which the simulator's tests were not run again.
