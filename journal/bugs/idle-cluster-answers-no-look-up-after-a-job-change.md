# After a job change, an idle cluster answers no look-up of the latest epoch

**Fixed.** With manual epochs, `change-job` and `upgrade` refuse to begin without `--close` or `--keep-open`.

**How it showed.** In a check from outside, `change-job` was run on an idle cluster with manual epochs. For the next 90
s every node was ready, but a look-up that named no epoch got `503`. No answer was wrong.

**The cause.** The new job may not answer for an epoch that the old one announced, and has none of its own until one
closes. Such a look-up used to get `410`, which tells a client not to try again.
[That was mended](look-up-of-latest-epoch-is-gone.md) to `503`, which is true, but is still no answer. We kept it,
since the `410` was worse.

**The fix.** `change-job --close` closes the open epoch once the new build has taken over, so that it has one to
announce as soon as its nodes start. It is safe to repeat, and also cures a cluster that is waiting already. Without the
flag, the command and the `503` both say which epoch must be closed. The test is
`a_job_change_that_closes_the_open_epoch_leaves_an_idle_cluster_answering_look_ups`. It costs that epoch: batches that
are pinned to it, and come later, are refused.

**Why it is not the default.** Assume that (1) a look-up is about an announced epoch, and has one answer for it; (2) a
manual epoch closes only when asked; and (3) after the change only the new build runs, whose answers may differ. By (2),
an idle cluster has no epoch but the old job's. By (3), only new code can answer for those, which breaks (1): in the
test, 60 would become 120. To give up (2) would refuse the rest of an epoch to producers that pin their batches, and the
cluster cannot know that none will come. To put off the change until the next close would leave a halted job, or the
command, waiting just as long. So the operator decides.

**What we tried.** The ledger closed the open epoch in the very command that passed to the new build, but only if no
epoch from there on had a batch or a vote. So no epoch got two answers, and none was closed half filled. But a producer
that is between two epochs looks just like none at all:

- Six of the 22 tests of builds failed. In each, the next batch was pinned to that epoch, and refused for good.
- In one run of 100 with `--releases`, the simulator found an epoch announced without batches that were meant for it.
- `replay` cannot go on with a longer file once such an epoch has closed. Tried with `--close`, every run ended with
  `409` at that epoch, and no command opens it again.

An epoch would also be announced that nobody had asked to close. That is worse than a `503` which names its cure, so we
undid it. To wait first, or until a reader asks, would only move the harm to slower producers. To spare those that pin
their batches leaves those that count their closes, whose input would land one epoch late with no error.

So the command now requires the choice, and no cluster is left idle by an oversight. The test is
`with_manual_epochs_no_handover_begins_until_the_operator_says_who_closes_the_open_one`.
