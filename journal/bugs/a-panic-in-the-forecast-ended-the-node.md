# A panic in a job's forecast ended the node

**Fixed.** Release 0.6 had it. A review of the design found it by reading, and no run had shown it.

**Cause.** `Engine::reserve` ran the job's closure outside the guard that makes a panic the job's failure. So a panic
there aborted the process. With [checks for overflow](../overflow-checks.md), any difference below zero would be one.

**Fix.** The closure runs under the same guard as an operator. The job fails, and that engine's reserve is unknown from
then on.

**Test.** `a_panic_in_the_forecast_fails_the_job_and_not_its_caller`.
