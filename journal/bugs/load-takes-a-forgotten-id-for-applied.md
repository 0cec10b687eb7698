# `load` confirmed rows that it had dropped, after another sender had used its ids

**Fixed.**

**How it showed.** An independent test of tokens and limits found it. Empty batches with the highest sequence made
`load` report all 1,280,000 rows, of which the cluster had none.

**The cause.** Every `410` was taken for "applied", which holds only if nobody else uses the name.

**The fix.** A `410` counts only with `same_rows`, for that batch or a later one of its lane. While a lane is in doubt,
its later batches name the closed epoch 0, so they learn their fate and cannot be applied. Without proof the load fails,
and stays marked.

**Its cost.** Such a load can be finished only by hand.

**Not chosen.** Sending the later batches as usual would apply one, which would then vouch for the missing ones in the
next run.

**Tests.** `test_batch_ids_that_another_sender_used_up_are_not_taken_for_applied`,
`test_forgotten_batches_are_proved_by_later_ones_and_the_named_epoch_has_them`.
