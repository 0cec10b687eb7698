# Traced runs on real machines

**Measuring and testing.** Find which machines, queues and waits make an epoch late on the target's cluster.

## The first question

On 128 machines an epoch takes 339 ms at the median, and the guard in virtual time says 170. Processes on one machine
have neither the cost of packets nor the stolen time of virtual machines. So, with the trace of each epoch:

1. Which steps are on the critical path, and are they computing, queued or in flight?
2. How long are the machines themselves stalled, which sets a floor under the tail?
3. Do busy workers keep other programs that carry packets waiting for a core?

Sixty-four machines would give the job its share. But a third of the time is in the ledger, where all 128 vote and hold
fragments, so the run needs all 128.

## The second question

The trace shows slow machines flooded by small packets, and compaction and the coordinator on the critical path. The
solver now does less after the close. Which pacing gives the least latency with it, and does pinning workers to cores
help? The settings rotate by epoch within one run. It needs 128 machines again: a lone replica would also be the one
that saves, and that one was seconds behind.

## The third question

The coordinator now gets a fifth of the bytes, burdened machines have no workers, members start on a close before it is
final, loads are sorted, and restores use a faster lane. Are 300 ms and 30 s met on the target's cluster, and if not,
what is now on the critical path?

## Sixteen machines

Admission now goes by measurements. Do 16 machines of 16 GiB take scale 1 with one replica, keep up, and get over losing
seven? One machine has neither their cores nor their memory and links.

## The fourth question

Batches are now fed as they are logged, packets are paced by their cost, and planned moves wait for a short replay. With
default settings and nothing rotating, is p99 within 300 ms over 300 epochs on 128 machines? Would a third replica help?
