# A folder that was overwritten in place after a burst of writes lost batches

**Partly fixed.**

**How it showed,** on real processes, in a check from outside. A node was backed up, wrote nothing for a second, and
then helped to acknowledge nine batches and announce an epoch, all within 60 ms. Its files were overwritten with the
backup, and the other holder was killed. It voted, and that epoch was announced again without them.

**The cause.** It takes [two renewed witnesses](bug-old-disk-votes-while-leader-is-paused.md) to show that a log has
gone back, and only one was renewed in each 0.2 s. So a burst renewed one, however long after the backup it came.

**The fix.** Each witness is renewed when it is 0.2 s old, so the first two writes after a lull renew both. A batch
takes two: its entry, and the record of its commit. Both are due at a start too, since a backup may be made while the
node is down. At first they were not, and no write in the 0.2 s after a start left a trace.

**The tests** are `a_log_that_is_overwritten_in_place_is_a_copy_though_the_writes_it_lost_came_at_once` and
`…_came_at_a_start`.

**The cost.** Up to ten empty files are made each second, and not five.

**What is left.** A restore still leaves no trace if the node made at most one write more than 0.2 s after the backup:
`known_bug_a_log_that_is_overwritten_in_place_and_loses_only_its_last_write_is_no_copy`. A follower that lags may take
an entry and its record in one write. A write that must first make up for a stamp, as after a power cut that undid a
renewal, renews nothing and may not count. **Left to try:** to renew a witness at every write, and to stamp it in a
write of its own before anything is confirmed. That would cost a sync more for each, and birth times are only as fine as
the kernel's tick.
