# A long replay after a job change stalls

**Fixed.** A member gives up a save whose digests differ from the record.

**How it showed.** It was the one failure in 700 seeds of `--straggler` from 1216988, with an early form of
[saving within a backlog](../catching-up.md). In `cargo xtask sim cluster --edition 12 --straggler --seed 1217133`, the
job is changed with no checkpoint, and five nodes of nine are left. The new build replays from epoch 0, and stops before
epoch 7 for the 23 s until the run ends. Its members have stored the chunks of a cut, and the root never sends the
summary. No answer is wrong.

**Cause.** A long replay has several cuts, and a member closes one only once the one before is sealed. A cut is sealed
only if its digest is the recorded one. The changed job differs, and says so only when it has replayed up to the change.
So each waited for the other.

**Test.** `a_changed_job_replays_past_the_cuts_at_which_its_digests_differ` stalls at its first cut without the fix. The
seed has since taken another course.
