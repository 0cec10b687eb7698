# A seal overtook a slow replica that held the last copy of a later batch

**Fixed.**

One of two replicas was far behind. One of its nodes had taken a batch for a later epoch, and every fragment of that was
lost before the other replica had read it. That one then sealed its checkpoint at once. The slow replica had to start
again, another member came to feed the batch, and it stayed unreadable.

**Cause.** While any data was unreadable, a seal [waited for no replica](stuck-saver-blocks-the-last-copy.md).
Before that it waited for a minute, which only made this rarer.

**Fix.** While the saver has yet to compute a batch that is unreadable, its seal waits for as long as a replica before
the cut is working and can read, even on full disks. Otherwise it waits 2 s if it has computed something that is lost.

**Test.** `a_seal_does_not_overtake_a_slow_replica_that_alone_holds_a_lost_batch_after_the_cut`, and the three that
follow it.

**Cost.** If it is the saver that holds that batch, its seal waits for the slow replica until the batch's epoch has been
closed and computed. A replica that is stuck on lost data delays a seal by up to 10 s.

**What failed.** At first the seal waited only if all that was lost came after the cut. But disks that fail take the
earlier data too, so that seldom helped. And it waited for good for a replica whose workers had hung, though the saver
held everything.

**Found in review.** The seal also waited if the checkpoint had lost its own chunks, and so
[could never be sealed](unreadable-checkpoint-is-sealed.md). Meanwhile the saver went on to the lost batch, after
which it could cut no more. If the slow replica then restarted, neither that batch nor an earlier one was saved. Such a
checkpoint is now given up at once, if the next cut would still come before the batch and no job change needs it. The
save is then repeated, even if the chunks would have come back. The test is
`a_checkpoint_that_has_lost_its_chunks_makes_way_for_another_though_its_seal_would_wait`.

The first test had come to pass without the fix, since its loss took those chunks too. It now also runs with them kept.

**Since.** That did not help if [each replica lacked a lost batch](each-replica-lacks-a-lost-batch.md).
