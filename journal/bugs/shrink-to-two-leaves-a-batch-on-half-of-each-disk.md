# After a shrink to two nodes, one lost disk lost an acknowledged batch

**Fixed.**

**How it showed.** An audit under load took five nodes to two. Seven seconds later, with both ready, it damaged the
fragments of one. Both reported an unreadable blob and refused input, until a checkpoint from the workers' memory made
that blob needless. Had the workers been lost too, so would the batch.

**Cause.** Readiness was right: each node had its fragment. But the blob took both to decode. It had been coded for five
nodes, with `k` = 2, and its descriptor committed after the change had begun. Such a blob is copied for the new set
unless any majority of that can already read it, and the only majority of two nodes is both. That two survive the loss
of either disk rested on their writers always choosing `k` = 1, and the log did not check it. A checkpoint's chunk could
go the same way.

**Fix.** `holders_required` counts on two nodes losing one disk. So such a blob is copied like any other if it commits
while the change is being prepared, and is refused if it commits later.

**Test.** `a_batch_under_way_in_a_shrink_to_two_survives_the_loss_of_either_disk`. The simulator's audit of the disks
had the same blind spot, and now asks that either of two nodes can decode every blob.

**Cost.** A batch that is under way from before a shrink to two until its last stages is refused, and must be sent
again.
