# An interrupted `grow` could not be run again

**Fixed.**

An independent test of upgrades and resizing killed it at 61 points, and after 20 the same command failed for good.

**Cause.** Keys were written before `cluster.toml`, and never replaced. Folders got their names one by one, and any that
existed was refused. The permit was used up before the note that the cluster had formed.

**Fix.** The permit is written first, and an unspent one shows that leftover keys are the command's own. A permit that
was spent on a salvage lets the next run take back folders on which no node has run. The note is written before the
permit is used up. `init` and `salvage` share these steps.

**Tests.** `test_a_grow_that_was_killed_early_or_late_can_be_run_again`.
