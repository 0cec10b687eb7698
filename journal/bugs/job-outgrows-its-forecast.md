# A job that outgrows its forecast kills its nodes at every replay

**Partly fixed.** A job that takes the last quarter of the budget within about 0.2 s is still too quick.

**Found by** a review of the runbook against the promises.

**How it showed.** The runbook could only say to start the killed nodes with more memory. Until then nothing could be
read.

**Cause.** The forecast is no bound, and nothing enforced the budget after an acknowledgement.

**Fix.** A member fails its job once the process is over the limit, has grown at two measurements in a row, and at that
pace would have 95% of the budget after two more. As for a panic, the job is tried once more, and then halts before that
epoch.

A job that reserves its memory, as the rings job does, is left alone. Its reserves may use 85% of the budget by design,
and a halt that was not needed would wait for an operator.

**Cost.** Where nothing enforces the budget, a job that used to pass it and finish now halts.

**Test.** `a_job_that_outgrows_its_forecast_halts_within_the_budget_and_can_be_resumed`.
