# A job that panics while being saved restarts for ever, and `status` says nothing

**Fixed.**

A failure counted as repeated only if it came in the same epoch, and each checkpoint is at a later one than the last.

A member now says whether a checkpoint was under way when its job failed. That covers operators too, which encode the
old value of an entry that they change. After three such failures with no checkpoint sealed between them, the job halts
at the first unannounced epoch. A job change then starts from the last checkpoint, since the old build can save no
other.

The test is `a_job_that_cannot_be_saved_halts_and_can_be_replaced`. The cost is that three unrelated panics during
checkpoints, with none sealed between, also halt the job until `resume`.
