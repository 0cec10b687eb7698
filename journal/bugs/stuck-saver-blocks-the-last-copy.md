# A saver that cannot replay keeps another replica from saving the last copy

**Fixed.**

Three replicas ran on full disks, and every fragment was lost. The one that was saving to make room was restarted. The
other two held everything in memory, but no close made them save it, and the data stayed unreadable.

**Cause.** The restarted replica [took over its cut](fault-makes-a-checkpoint-wait-for-a-close-again.md), and could
never replay that far. Only one checkpoint is pending at a time, and only a saver that had reached its cut gave it up.
And a replica that was stuck in the last closed epoch seemed to keep up, so it could be chosen for the next one too.

A cut at the open epoch or at a bulk load was stuck in the same way, if its saver had missed a batch that the others had
read.

**Fix.** While data is unreadable, the leader gives up a cut whose saver is still replaying, or has waited 8 s for one
read, if another generation can read and is past the cut or in the open epoch. That does not count as a checkpoint that
did not fit. The next goes to the generation that is furthest, and of those to one that can read. Its seal does not wait
the usual minute for the replica that is stuck.

**Test.** `workers_that_cannot_replay_do_not_keep_the_cut_from_a_replica_that_holds_the_last_copy`, and the five that
follow it. Only to refuse the cut while data is unreadable was not enough, since the loss may show only in the replay.

**Cost.** If that saver could have got there, the checkpoint now waits for a close. A bulk load whose cut is given up is
announced without a checkpoint. If the saver has computed all that is unreadable, a replica that is merely behind may be
overtaken, and start again.

**Since.** A seal that did not wait [could itself end the last copy](seal-overtakes-the-last-copy.md). A job change
[could end the last copy too](job-change-ends-the-last-copy.md).
