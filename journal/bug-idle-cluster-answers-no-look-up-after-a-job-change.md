# After a job change, an idle cluster answers no look-up of the latest epoch

**Open.**

**How it showed.** In a check from outside, `change-job` was run on an idle cluster with manual epochs. For the next 90
s every node was ready, but a look-up that named no epoch got `503`. No answer was wrong.

**The cause.** The new job may not answer for an epoch that the old one announced, and has none of its own until one
closes. Such a look-up used to get `410`, which tells a client not to try again.
[That was mended](bug-look-up-of-latest-epoch-is-gone.md) to `503`, which is true, but is still no answer. We kept it,
since the `410` was worse.

**The test** is `known_bug_after_a_job_change_an_idle_cluster_answers_no_look_up_of_the_latest_epoch`.

**The fix to try,** for which there was no time: have `change-job` wait for the new job's first announcement, and say
that an epoch must be closed. Closing it unasked would break producers that pin their batches.
