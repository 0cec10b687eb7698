# Each replica lacked a lost batch, and the later was not saved

**Partly fixed.** What is left, two batches of one epoch, has a fix that is yet to be tried.

Every fragment of two batches was lost, and each of two replicas had read only one. The replica with the earlier batch
saved a checkpoint. The other could never reach that cut, so [no wait helped](bug-seal-overtakes-the-last-copy.md). It
started again, and the later batch was gone.

**Cause.** Only a checkpoint could save lost data, even if a node had its very bytes. And in this case none had: the
batch had been fed early, and had left the cache.

**Fix.** A node that has the payload of an unreadable blob in memory
[codes it again](../crates/ledger/src/blobs/rescue.rs), and sends each holder its fragment. The cache can find any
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

## What is left

`known_bug_if_each_replica_lacks_a_lost_batch_of_one_epoch_neither_is_saved`. Batches A and B belong to one epoch. One
replica has fed only A, the other only B, and both have left the caches. Then that epoch cannot be saved, since the job
is opaque: its state does not give its input back, and two states cannot be merged.

Nor can every batch be held until its epoch ends, since an epoch may be larger than the nodes' memory. And to feed a
batch only once every replica has read it would make a replica wait for a slow one, which is what replicas are to
prevent. A larger cache only makes this rarer.

We first took that for a proof that there is no fix. But it also needs the members of a replica to read their shares
independently, so that each replica can be ahead in another share, and that is only how they work today.

**Left to try.** A member holds each batch that it has fed until all the members of *its own* replica have read their
shares up to that place in the ledger, and feeds no more while it holds too much. The replica whose members have all
come furthest has then read every batch that any replica has dropped. Any other that was read is still held, and is
stored again. That is the rule above, with a place in an epoch instead of a whole epoch. Memory stays bounded, and no
replica waits for another. But members must tell each other how far they have read, and a slow one would hold up the
rest of its replica within an epoch, not only at its end.
