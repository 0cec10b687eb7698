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

## The fifth question

The solver now takes four hops, members start on a forecast of the close, and increments come every second epoch. The
guard says 124 ms, and it has been wrong before. Is p99 within 300 ms, or 200, for both graphs on the target's cluster?
Is recovery within 12 s? Half of each machine's connections use BBR and half CUBIC: which of them stall?

## The sixth question

The fifth run showed the labeller waiting for the slowest worker, and entries queued ahead of the announcement. Both are
mended. Is p99 now within 300 ms over 300 epochs of each graph?

## The seventh question

Snapshots of the ledger now fall in the lull after an announcement, and the replica that clients rely on is no longer
swapped. Is p99 within 300 ms over 300 epochs of each graph, twice? What do `twins`, `tree`, `hub-loss`, bursts and
higher rates give? The target names 128 machines, and their stolen time is in the tail, so no smaller cluster will do.

## The runs

All ran at scale 1 on virtual machines of 4 cores, with TLS, and with seed 8101 for `payments` and 8102 for
`identity-skewed`. Each question had a fresh set of machines, so rows with different numbers were not timed side by
side, and runs differ by about a fifth. Latency is as the slowest of eight producers saw it. It leaves out the five
epochs before a freeze, while traces were being saved. The first six took 716 core-hours, of which about 55 were wasted
on an idle cluster.

| Question | Code | Graph | Load, s | Epochs | p50 / p90 / worst, ms | Over 300 ms | Close | Solve | 63 frozen, s |
|--:|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 0be6f20c: only the trace is new | `payments` | 107 | 100 | 361 / 449 / 524 | 93 | 108 | 149 | |
| 2 | Probes sent ahead; six settings rotating | `payments` | 117 | 160 | 370 / 472 / 555 | 136 | 96 | 142 | 24.2 |
| | | `identity-skewed` | 52 | 80 | 483 / 581 / 650 | 80 | 84 | 267 | |
| 3 | fb9a986a; five settings rotating | `payments` | 99 | 145 | 276 / 315 / 498 | 28 | 93 | 81 | 20.2 |
| | | `identity-skewed` | 55 | 70 | 343 / 396 / 501 | 66 | 90 | 161 | |
| 4 | 25cb7745, as it ships | `payments` | 84 | 300 | 217 / 244 / 322 | 4 | 75 | 62 | 18.5 |
| | | `identity-skewed` | 53 | 150 | 326 / 373 / 433 | 122 | 77 | 159 | 16.1 |
| 5 | 12dea23b | `payments` | 77 | 70 | 201 / 215 / 254 | 0 | 84 | 61 | 13.5 |
| | | `identity-skewed` | 51 | 100 | 290 / 325 / 344 | 34 | 98 | 117 | 10.7 |
| 6 | 9cc9cd96; seeds 8201 and 8202 | `payments` | 81 | 300 | 194 / 221 / 375 | 6 | 81 | 50 | 11.8 |
| | | `identity-skewed` | 50 | 300 | 243 / 274 / 319 | 9 | 92 | 87 | |

## What the first four say

- **`payments` misses the target by one epoch.** Its p99 was 302 ms. Three of its four late epochs came in the first 22.
- **`identity-skewed` misses it by far.** We expected 275 ms at the median, once links found by a search were
  remembered. Solving did not move from 160 ms, and epochs that are 50 ms slower tend to alternate with the others.
- **The scheduler was a wrong guess.** Workers with the default, long slices, nice 5 and idle priority gave medians of
  355, 349, 319 and 360 ms, in 10 to 25 epochs each. Pinning them to cores gave 382 to 400 ms against 365 to 367.
- **Stalls of whole machines do not set the tail.** On nine machines in ten, a sleeping thread never woke 20 ms late.
- **Recovery is within 30 s, and not within 12.** In the third run it was 1.8 s to notice, 13.7 s to restore, and seven
  epochs to replay. The 65 survivors then take 0.6 s an epoch, so the last runs were still 4 s behind after 35 epochs,
  and 7 s after 30. The moment of the fault was not chosen to be the worst.
- **A load that takes a third of the CPU is only a fifth quicker.** It waits for the upload and for barriers.
- **TCP's timers may be in the tail.** In the 300 epochs and their load and fault, the median machine had 14 timeouts
  and 1,570 loss probes. We did not try other timers, and had no time for a third replica.
- **Sixteen machines take the load, and do not keep up.** At c503df40 they loaded `payments` in 254 s, with a peak of
  5.5 GiB each. An epoch then took 1.2 to 1.6 s, input stopped twice for saves, and epoch 60 was 45 s late. The run
  ended before it had got over losing seven.

## What the fifth and sixth say

- **Both graphs miss the target narrowly.** In the sixth, p99 was 349 ms for `payments` and 310 for `identity-skewed`.
- **`payments` has a better median and a worse tail than in the fourth.** Five of its six late epochs were among the
  first 53, and three of those came together, just after the leader had swapped some members of a replica. Late epochs
  of `identity-skewed` bunched too, at 120 to 128. [Their traces](late-epochs.md) explain most of them.
- **The fourth run of `identity-skewed` had hidden a failure.** One replica stopped in epoch 1 on the solver's assertion
  that only a probe is withdrawn, and started again. We had read the latencies and digests, but not the logs.
- **Four hops gained less than the guard foresaw.** Solving fell from 159 ms to 117, because the labeller waited 40 ms
  for the slowest worker. With less for workers to do after the close, it fell to 87.
- **In the fifth, every second epoch was 27 ms slower,** in step with the increments. In the sixth that was gone from
  `payments`. The machines and the code both differed, so we cannot credit either.
- **BBR was a wrong guess.** Connections with it and with CUBIC stalled alike.
- **Recovery is now about 12 s,** with a shorter replay and with the fetching shared. The backlog is the larger part of
  the outage.

## What the seventh says

**The target is met, in two runs of each graph. The aim of 200 ms is missed in all four.** Each commit had its own set
of machines, and the second set was quicker, so the difference between them is not the code's gain. Every digest was
right. The runs took 413 core-hours. Here p99 is the third worst of 300 epochs. The first two runs went on past epoch
300 to collect traces, and `payments` then had one epoch of 359 ms.

| Code | Graph, seed | Epochs | p50 / p99 / worst, ms | Close | Solve | 63 frozen, and then the backlog, s |
|---|---|--:|--:|--:|--:|--:|
| 4f151c76 | `payments`, 8301 | 300 | 190 / 247 / 331 | 78 | 51 | |
| | `identity-skewed`, 8302 | 300 | 198 / 247 / 279 | 67 | 73 | 9.9, 17 |
| af8bdd3e | `payments`, 8420 | 300 | 153 / 205 / 241 | 63 | 42 to 51 | 9.9, 10 |
| | `identity-skewed`, 8421 | 300 | 176 / 232 / 236 | 59 | 62 to 68 | |
| | `hub-loss`, 8422 | 30 | 231 / – / 1,150 | 68 | 99 | |
| | `twins`, 8423 | 30 | 174 / – / 473 | 60 | 105 | |
| | `tree`, 8424 | 30 | 190 / – / 555 | 69 | 55 | |
| | `payments --burst`, 8425 | 30 | 324 / – / 468 | 132 | 42 | |
| | `payments --rate 2`, 8426 | 30 | 166 / – / 215 | 67 | 49 | |
| | `--rate 3`, 8428 | 40 | 271 / – / 408 | | | |
| | `--rate 5`, 8427 | 40 | 2,393 / – / 15,532 | 224 | 110 | |

- **`twins` and `tree` are worst in the first epoch after the load.** After the third, neither passed 302 ms. In
  `twins`, every second epoch is about 60 ms slower.
- **The hub's loss took 1.15 s,** against an aim of 1 s, and the next two epochs were late behind it. Its return took
  535 ms, and a second loss 481.
- **Twice the rate is the highest that held,** and for only 30 epochs. The runs at higher rates had 16 producers. Five
  times the rate took 500 to 750 ms for 14 epochs, and then fell behind.
- **Not run on real machines:** a machine slowed on purpose, 64 machines, one killed of a lone replica, and the worst
  moment for a freeze.

**Sixteen machines still do not hold scale 1.** At 419adbfb they loaded `payments` in 159 s. The first 42 epochs took
159 to 657 ms, but the checkpoint stayed at epoch 0, and input was then refused. Six nodes named their network as the
limit. Freezing seven added 65 s to a delay of 12, and the next epoch took 27 s more.

**Beside edfac79 on a quiet machine,** af8bdd3e took 10.1, 10.3 and 9.6 µs for a change of `payments`, against 14.3,
11.2 and 11.5. For `identity` it took 8.9, 8.3 and 8.1, against 11.6, 11.1 and 11.1. The two programs ran `identity` in
turn on the same cores, and `payments` at the same time on different ones.
