# Telling two histories apart

**Durability and recovery.** Hash each announcement onto the last, and have clients hand it back, since only they can
tell a restored cluster from a restarted one.

Every announcement carries a *chain*: a hash of the chain before it and of the epoch's batches and digest. A client
hands back the last one when it resumes, and the node compares it before it sends anything.

## The problem

An operator stopped three nodes, copied their folders, ran on, and later put the copies back. The cluster announced the
same epochs again with other digests, under the same id. `watch` printed epoch 1 of the first history and then epoch 2
of the second, and said nothing. Our test of that took 2 s to fail.

All our guards against old disks rely on some node that knows better. Here there is none: the disks are, bit for bit,
those of a restart. The only memory of the lost epochs is in the clients.

## The options

None of these was measured. The chosen one costs one small hash for each batch and one for each epoch.

| Option | Verdict |
|---|---|
| A new cluster id at every start of all nodes | A power cut would stop every client, though nothing was lost. |
| Detect the copy from inode numbers or times | A snapshot of the volume keeps them, and an honest move of the folders does not. |
| Compare the last digest | Two histories can have the same output and different input, as when a lost batch only raised the sum of a link. One of our tests does just that, and the difference would have shown at a later removal. |
| A hash of the ledger's log | It also holds elections and ticks. A restored cluster that was sent the same batches again would be turned away, and a backup could not carry it on. |
| **A chain over batches and digests** | It is equal exactly when a client has no reason to care. |

The ledger sums a hash of each batch's id and contents into its epoch's record, and the seat that completes the epoch
extends the chain. The chain is part of the announcement, so checkpoints and gossip already carry it. Nothing new is
agreed on, and no message is added.

## What was harder than it looked

- **One subscription is not enough.** Our first design checked the chain when a stream reconnected. But `wait_for` opens
  a new stream for each epoch, and would never have been checked. So a *client* remembers its newest announcement, and
  every subscription begins by having that compared.
- **The Rust client listens to two nodes at once.** One listener can open with a chain that both histories share, while
  the other delivers more from the lost one. So an event is delivered only if its own stream has also passed through the
  last event that the caller got. We found this by reasoning, and no test forces that race.
- **A restored cluster is behind,** and cannot compare an epoch that it has not reached. It could refuse at once, but it
  may be sent the same batches again, and then it is the same history. So it waits. A client whose patience runs out
  asks for the status, and if the epoch is open again, says that the history changed and not that no node answered.
- **The Kafka connector must check before it feeds.** Otherwise each restart by a supervisor would add records to a
  cluster that has a hole in it.

## How it is tested

One simulated run in ten now ends with a cold copy. We meant to save the disks and rewind the checkers' records by hand.
But a restored copy *is* a restart, so the simulator plays the seed a second time up to the copy, and then lets the
clients draw other batches. Both histories are held to every promise, and from the first epoch in which they differ, all
their chains must.

In half of those runs the new batches are empty, so that the digests agree. At first only 2 of 400 seeds caught the
planted bug `chain-forgets-the-past`, because the two histories seldom looked alike again once they had parted. With
three quiet epochs at the end of each, 14 do. Of 1,000 seeds without the bug, 98 announced epochs afresh, and 46 of
those had one that only its chain told apart.

## What it taught us

An id says who is speaking, and not what they have said. Where no server can know that it has forgotten something, give
the client a short proof of what it was told, and make handing it back the default.

It does not help a producer that follows no announcements: its acknowledged batch can be lost with the copy, and nothing
tells it.

## Every disk restored from a copy: the rules in full

Folders that are copied back from a backup [get no vote](../crates/ledger/README.md#with-a-copied-folder), and serve
again only through `salvage`, as a new cluster. But if every node's whole disk is put back, no node can detect it. The
cluster loses everything since, and announces those epochs again with whatever it is sent next. That is
[outside the promises](../docs/concepts.md#the-one-assumption).

Clients can. Each announcement has a [`chain`](../docs/api.md#follow-announcements), which they hand back when they
resume. The Rust and Python clients, `watch`, `replay`, `bench`, the console and the Kafka connector all stop at another
history. There are three limits:

- A client notices only once the restored cluster has reached the last epoch that it heard of. Until then it is sent
  nothing, and if its stall timeout runs out first, it stops for the same reason.
- A client that follows no announcements has no chain. Its acknowledged batches may be gone, and nothing tells it.
- A chain whose announcement is [no longer kept](../docs/api.md#what-is-kept) cannot be compared.
