# No command could mend a halted job that filters on a word

**Fixed.**

**How it showed.** An independent test of custom jobs found that `upgrade`, `change-job` and `--same-as` each sent the
operator to the next.

**Cause.** Made-up text never passed the filter, so the comparison had no output, and refused.

**Fix.** `--same-logic` lets the operator vouch where the samples show nothing. A difference that they do show is still
refused.

**Test.** `a_job_that_no_made_up_row_reaches_is_upgraded_only_on_the_operators_word`.
