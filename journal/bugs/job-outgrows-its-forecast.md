# A job that outgrows its forecast kills its nodes at every replay

**Partly fixed.** The job now halts, but one step that takes over 5% of the budget is still too quick.

**Found by** a review of the runbook against the promises. A review of the design later found that the rings job had no
such defence.

**How it showed.** The runbook could only say to start the killed nodes with more memory. Until then nothing could be
read.

**Cause.** The forecast is no bound, and nothing enforced the budget after an acknowledgement.

**First fix.** A member failed its job once the process was over the limit, and growing at a pace that would soon use up
the budget. That left out any job that reserves its memory, and took 0.2 s to notice.

**Fix.** Every job's workers are [held at 95%](../the-memory-guard.md), and it halts if no room is found.

**Cost.** Where nothing enforces the budget, a job that used to pass it and finish now halts.

**Tests.** `a_job_that_does_not_fit_halts_within_the_budget_and_is_resumed_with_more`, on the real program,
`a_job_fails_only_once_the_process_has_stopped_shrinking`,
`a_node_that_runs_out_of_memory_is_done_without_and_the_job_halts_only_if_the_others_do_too`,
`a_job_that_runs_out_of_memory_twice_halts_and_can_be_resumed` and
`a_replica_that_keeps_running_out_of_memory_does_not_halt_another`.
