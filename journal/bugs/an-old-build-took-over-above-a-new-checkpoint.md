# An old build took over again above a checkpoint that it could not read

**Fixed.**

**How it showed.** An independent test of the operator's tools lost the new nodes of a rolling upgrade for 10 s. The old
build went on trial, the new one came back and saved, and the old one then took over. The next restart halted the job.

**Cause.** A trial proves only that a build can load the checkpoint from which it began.

**Fix.** The new build does not seal its first checkpoint while the old one is on trial. It summarizes that checkpoint
only after all of its chunks, so that no trial begins in between but for one round of the log. The ledger's rules could
not change, since the old build applies them too.

**Cost.** A slow trial of the old build holds up that one save, and so perhaps input.

**Tests.** `the_old_build_never_takes_over_again_above_a_checkpoint_that_it_has_not_loaded`.
