# Traced runs on real machines

**Measuring and testing.** Find which machines, queues and waits make an epoch late on the target's cluster.

## The first question

On 128 machines an epoch takes 339 ms at the median, and the guard in virtual time says 170. Processes on one machine
have neither the cost of packets nor the stolen time of virtual machines. So, with the trace of each epoch:

1. Which steps are on the critical path, and are they computing, queued or in flight?
2. How long are the machines themselves stalled, which sets a floor under the tail?
3. Do busy workers keep other programs that carry packets waiting for a core?

One replica of 64 machines has the target's share of the job, so that is the smallest cluster that can say.
