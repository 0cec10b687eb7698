# Each replica lacked a lost batch, and the later was not saved

**Fixed,** first for batches of different epochs, and then [for those of one](#two-batches-of-one-epoch).

Every fragment of two batches was lost, and each of two replicas had read only one. The replica with the earlier batch
saved a checkpoint. The other could never reach that cut, so [no wait helped](seal-overtakes-the-last-copy.md). It
started again, and the later batch was gone.

**Cause.** Only a checkpoint could save lost data, even if a node had its very bytes. And in this case none had: the
batch had been fed early, and had left the cache.

**Fix.** A node that has the payload of an unreadable blob in memory
[codes it again](../../crates/ledger/src/blobs/rescue.rs), and sends each holder its fragment. The cache can find any
payload of which a reader still holds a part. The feeder holds what it has fed early until that epoch is its oldest.
When a generation ends, what it held goes back into the cache, since the loss may not be listed yet.

So a replica that is stuck in one epoch has every batch that it has read of later ones. The replica that is furthest
gets those, and goes on.

The payload is trusted as it is when it is fed or a fragment is rebuilt: the blob's digest was computed from it, or it
was decoded from fragments whose checksums cover that digest. The digest cannot be computed again, since it depends on
where each batch of the blob ends, and the ledger does not keep that for a resend.

**Tests.** `if_each_replica_lacks_a_lost_batch_the_later_one_is_saved_too` fails unless the feeder holds what it fed
early. The one after it also fails unless that goes back into the cache. In the ledger,
`a_lost_blob_is_stored_again_from_a_cache` and the three that follow it. The older stories in which only a checkpoint
may save the data now have disks that lose it again, `lose_for_good`.

**Cost.** A member holds up to 16 MiB of blobs with early batches, and one more. After a generation ends, the cache may
borrow room as it does for unread batches, and drops what does not fit even so. Nodes have one more message, and nothing
that is stored has changed. A fragment of a listed blob is not served until it is written, or a full disk could have a
blob struck off the list.

The cache takes batches back only if a seal has passed the generation, or data is unreadable. To do so whenever one
ended made `on_the_grid_no_machine_queues_more_than_its_bound` pass its bound by 0.2%, and why was not found.

A review found that the 16 MiB counted only the early batches, while each keeps its whole blob in memory. Small batches
that were sent ahead, beside large ones of the oldest epoch, could so keep all of that epoch there. The feeder now
counts whole blobs, and feeds fewer such batches early. The test is
`small_batches_that_are_fed_early_keep_only_so_many_large_blobs_in_memory`.

## Two batches of one epoch

Batches A and B belong to one epoch. One replica has fed only A, the other only B, and both have left the caches. Then
that epoch could not be saved, since the job is opaque: its state does not give its input back, and two states cannot be
merged.

Not every batch can be held until its epoch ends, since an epoch may be larger than the nodes' memory. And to feed a
batch only once every replica has read it would make a replica wait for a slow one, which is what replicas are to
prevent. We first took that for a proof that there is no fix. But it also needs the members of a replica to read their
shares independently, so that each replica can be ahead in another share.

**Fix.** A member [holds](../../crates/cluster/src/execution/held.rs) each batch that it has fed until all the members
of *its own* replica have read their shares up to that place in the ledger. It feeds no more while it holds 16 MiB,
early batches included. The replica whose members have all come furthest has then read every batch that any replica has
dropped. Any other that was read is still held, and is stored again. No replica waits for another, and a lone replica
holds only its early batches, as before.

Each heartbeat says how far its member has read. Once a member has held 4 MiB in an epoch, the leader's news gives the
least for its generation. A complete epoch needs no news, so small epochs wait for nothing.

It cannot deadlock. All that a member has fed is before the place that it has read to. So the news frees all that the
last member holds, and that one goes on. A full member always asks for the news, and what is late or lost is repeated.

**Tests.** `if_each_replica_lacks_a_lost_batch_of_one_epoch_both_are_saved`, and the stories in `held_batches.rs`. The
first of those also fails if a full member drops its oldest batches instead of waiting.

**Cost,** with several replicas. Heartbeats and their replies have changed. The bound on what is held is the same, but
it is reached more often. A member that cannot read holds up the rest of its replica within an epoch, and without a
leader each feeds only 16 MiB more. News takes two heartbeats, in which a member gets through what it may hold and what
it reads ahead. That limits it to about 100 MiB/s, and in theory to 40 MiB/s if batches are tiny.

These are the seconds until the announcement, in the stories' world, with two replicas of two nodes. Computing takes no
time there, so this is the worst case. It has not been measured on real machines.

| One epoch | Links | Before | After |
|---|---|--:|--:|
| 512 MiB in batches of 1 MiB, sent at 150 MiB/s | unlimited | 3.37 | 3.52 |
| The same, as fast as the links allow | 1 Gbit/s | 5.84 | 5.84 |
| 1 GiB, sent at 1,450 MiB/s | unlimited | 0.74 | 2.72 |
| A replay of 512 MiB, from the restart | 10 Gbit/s | 0.38 | 1.73 |
| The same | 1 Gbit/s | 2.19 | 2.78 |
| A replay of 256 MiB in batches of 64 KiB | 1 Gbit/s | 1.45 | 1.95 |

With one member on [a thin link](thin-link-holds-up-a-large-epoch.md), it added at most 0.1 s in those stories.

**What it does not cover.** A batch that no member has read, and that has left its taker's cache, has no copy. Nor has
one that only the furthest replica has, once that fails too.
