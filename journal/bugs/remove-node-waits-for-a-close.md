# `remove-node` waited for a close that never came

**Fixed.**

**How it showed.** One `remove-node` took 60 s. That run was not kept, but the code has just one such wait, and a story
showed worse: with over 8 s to replay and no further close, the removal never ended.

**The cause.** Moving workers is a generation that can wait. If it would replay for over a second, it waits for a
checkpoint, and that is cut at the open epoch. After 60 s it settled for a replay of up to 8 s, but never a longer one.

**The fix.** After those 60 s, a removal whose checkpoint is still waiting for a close goes ahead with any replay.

**The test** is `a_node_is_removed_though_no_epoch_closes_and_the_replay_is_long`, in the cluster's `saving.rs`.

**The cost.** An epoch that closes during that replay waits for it. The minute stays, since a close would spare the
replay, and the cluster serves all the while. Closing an epoch ends it sooner.
