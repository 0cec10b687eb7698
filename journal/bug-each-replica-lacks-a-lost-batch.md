# Each replica lacked a lost batch, and the later was not saved

**Partly fixed.** What is left, two batches of one epoch, has no fix.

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

**Cost.** A member holds up to 16 MiB of early batches, and one more, with the blobs that they are part of. After a
generation ends, the cache may borrow room as it does for unread batches. Nodes have one more message, and nothing that
is stored has changed. A fragment of a listed blob is not served until it is written, or a full disk could have a
blob struck off the list.

The cache takes batches back only if a seal has passed the generation, or data is unreadable. To do so whenever one
ended made `on_the_grid_no_machine_queues_more_than_its_bound` pass its bound by 0.2%, and why was not found.

## What is left

`known_bug_if_each_replica_lacks_a_lost_batch_of_one_epoch_neither_is_saved`. Batches A and B belong to one epoch. One
replica has fed only A, the other only B, and both have left the caches. No rule can save that epoch, given that:

1. the job is opaque: its state does not give its input back, and two states cannot be merged;
2. an epoch's input may be larger than the nodes' memory;
3. a replica goes on while another is slow or cut off, which is what replicas are for.

Let the first replica be fed A and more of the epoch than its memory holds, while the second cannot read those. By 3 it
goes on, and by 2 it must drop some batch that the second has not read: call that A. Likewise the second drops some B
that the first has not read. If both read in one order, the one that is ahead has all that the other has; but members
read their shares independently, so each replica can be ahead in another share. Now the disks lose both. By 1, A exists
only as a part of the first state and B of the second, and neither state can be brought to the end of the epoch.

To feed a batch only once every replica has read it would give up 3. A larger cache only makes this rarer.
