# The ways back to edfac79 hang or are refused

**Fixed.**

Independent tests of upgrades found two faults. After `change-job` to a build that could not load the checkpoint, the
old program no longer started. With tokens, `resume` during the trial took effect but never returned.

**Causes.** A job change has no trial, so the format rose at the first start. And an entry in the audit log, which
format 15 cannot hold, was excused only during a trial, which `resume` had just ended.

**Fix.** Format 15 is kept until a member of a generation has loaded its share of the checkpoint. Meanwhile a handover
may name that format, and collections are no obstacle, since none has been saved.
The audit entry is excused in format 15 while the job is fenced or the node's build is not the
cluster's.

**Test.** `a_job_change_that_cannot_load_the_checkpoint_can_go_back_to_the_released_build`, on a cluster with tokens.
