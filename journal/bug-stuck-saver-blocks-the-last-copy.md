# A saver that cannot replay keeps another replica from saving the last copy

**Fixed.**

Three replicas ran on full disks, and every fragment was lost. The one that was saving to make room was restarted. The
other two held everything in memory, but no close made them save it, and the data stayed unreadable.

**Cause.** The restarted replica [took over its cut](bug-fault-makes-a-checkpoint-wait-for-a-close-again.md), and could
never replay that far. Only one checkpoint is pending at a time, and only a saver that had reached its cut gave it up.
And a replica that was stuck in the last closed epoch seemed to keep up, so it could be chosen for the next one too.

**Fix.** While data is unreadable, the leader gives up a cut that its saver has yet to replay to, if another generation
is past it. That does not count as a checkpoint that did not fit. The next goes to the generation that is furthest.

**Test.** `workers_that_cannot_replay_do_not_keep_the_cut_from_a_replica_that_holds_the_last_copy`, and the two that
follow it. Only to refuse the cut while data is unreadable was not enough, since the loss may show only in the replay.

**Cost.** If that saver could have got there, the checkpoint now waits for a close.

**Not covered.** The cut of a job change or a bulk load is never given up in this way, nor is one that was planned at
the open epoch before the loss was known.
