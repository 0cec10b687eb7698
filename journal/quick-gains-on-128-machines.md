# The quick gains and increments on 128 machines

**Measuring and testing.** Measure on the target's cluster what the changes to the pause, the roles, the solve and the
checkpoints have gained.

## The question

At edfac79, 128 machines took 725 ms at p50, and 55 s to recover from losing 63. One machine shows neither figure, and
the guard in virtual time has a small graph and no hiccups. So, at scale 1 on 128 machines of 4 cores:

1. What are p50 and p99 now, and which step takes longest?
2. Do increments bring the recovery within 30 s, and what do they cost in latency?

No smaller cluster can say, since 64 machines did not show the regression in every run, and a bare majority of them
would have twice the target's share of the state.
