# Cheaper replicas on real machines

**Measuring and testing.** What `ordinary` graphs cost on 16 real machines and more, as the job and its checkpoints
became cheaper.

## The first question

Checkpoints are half the size, no ordinary event adds a round, and an announcement takes one round of the ledger. Do 16
machines of 4 cores now keep up with `ordinary` at scale 1, with one replica? If not, where does their time go? Local
nodes have neither the cost of a packet nor the memory for that graph.

**They do not.** These are single runs of `3d74bdd0` in the `quick` profile, with 64 workers and four machines that
feed. Their digests were not checked. CPU and bytes include the end of the load's save.

| Seed | Epochs | The first two, ms | Behind at the end, s | µs a change | Bytes a change: job; checkpoints |
|--:|--:|--:|--:|--:|--:|
| 8101 | 60 | 346, 438 | 52 | 23 | 213; 547 |
| 8102 | 30 | 292, 547 | 27 | 26 | 233; 488 |

- Once behind, an epoch took about 1.6 s. Applying, solving and compacting came one after another, and each waited for
  its slowest worker. The machines were 31% in user code, 24% in the kernel and 35% idle.
- Both runs lost 7 to 8 s at epoch 14, while input waited for a save.
- Solving took 300 to 500 ms. A worker could send only 16,384 probes ahead, whatever its size, and with 64 workers each
  had eight times its usual share. We had only ever counted rounds with small workers.
- One step of a save held a worker's thread for up to 200 ms.

## The second question

Changes are now applied beside compaction, the probes sent ahead follow a worker's size, and saves are smaller. Do the
same 16 machines keep up with seed 8101 at scale 1? If not, do they at scale 0.5?

## The third question

What are p50 and p99 on `ordinary` at scale 1, on 128 machines with default settings, and what is on the critical path?
How long is the stall after the largest minority is lost? The target is set at that size, and one machine cannot show
what it costs to wait for the slowest of 128.
