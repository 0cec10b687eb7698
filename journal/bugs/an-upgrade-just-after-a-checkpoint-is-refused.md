# An upgrade that was asked for just after a checkpoint was refused

**Fixed.** If epochs close on a timer, `upgrade` waits for one and asks again.

`cargo xtask test last-release` failed in its rehearsal of an upgrade of all nodes at once. The nodes of release
63785029 answered `409`, since they had finished no epoch since their last checkpoint, and a trial would have had no
digest to match. Epochs were closing every 100 ms. Nothing was lost, and asking again worked.

## The fix

The refusal comes from the old release, so the fix is in the new program's command. It repeats the request for two of
the timer's periods and 30 s. It does the same if the cluster took the request and then undid it, because a checkpoint
was sealed first. A `resume` still calls it off, since each repeat carries the count of resumes that the command first
read.

With manual epochs, or a halted job, no epoch may ever come, so the command fails at once as before.

`an_upgrade_just_after_a_checkpoint_waits_for_the_timer_to_close_an_epoch` tests it.
