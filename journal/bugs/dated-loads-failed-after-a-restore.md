# Dated loads could not be run again after a restore

**Fixed.**

An independent test of restores ran its script of `load DAY.csv --at DAY` again. It failed at the first file, which the
backup held whole, because that time had passed.

**Cause.** `load` trusted no progress that another cluster had acknowledged, so the file counted as unfinished, and
needed a close.

**Fix.** A restore, salvage or growth leaves a bookmark `load-ancestor-CLUSTER`, with the first epoch that may lack a
batch of that cluster. It lowers those of earlier ancestors likewise. `load` trusts a record whose batches all lie
before that epoch. A token that may neither read nor send to all inputs does not see the bookmark, and its loads start
again as before.

**Tests.** `test_dated_loads_can_be_run_again_after_a_restore_and_then_a_salvage`.
