# A row at a loop's last iteration stalled the job without a failure

**Fixed.**

**How it showed.** An independent test of custom jobs entered a row at iteration 2^32 − 1. Nothing was announced, and no
failure was reported.

**Cause.** Time saturates there, so an aggregate held back its own frontier.

**Fix.** Delaying a capability to that iteration, or feeding a row back to it, fails the job and names the operator.

**Test.** `a_row_that_enters_at_the_last_iteration_fails_the_job` and the two tests after it.
