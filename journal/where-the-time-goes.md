# Where the time goes

**Measuring and testing.** One table for each run at full size: the time beside its limit, the long tail, and the waits.

## The first question

Before the job is replaced: on 128 machines with default settings, which costs of an epoch, a load and a recovery lie
outside the job's algorithm, and so will remain? Local nodes have neither the cost of a packet nor stolen time, and a
smaller cluster has neither the ledger's 128 votes nor the wait for the slowest of 52.

## The second question

What does an epoch that is on time cost outside the job, and do many small replicas shorten its tail? Today's job at
scale 0.3 stands in for a job of a third of its cost. Whether a replica of quiet machines can be found, and what seven
replicas cost the takers of input, depend on having all 128.
