# Replicas and pacing on machines of one core

**The real machine.** Size a large cluster's replicas by their workers, leave the other nodes idle, and send less where
packets are costly.

## The problem

On 250 machines of one core, at scale 0.25, an epoch took 4.4 s. A node with no workers was 55% busy. It sent 455
messages a second, of which 123 were pings of health, and about 125 more to keep its 249 connections alive. So a message
out and one in cost about 900 µs there, where the guard had charged 160, and had foreseen 149 ms. The guard now charges
350 µs an end on one core, on the same core as the workers.

## How many members

These are virtual times in ms, for `identity-skewed` with checkpoints, from
`sim latency --machines 250 --cores 1 --epochs 12 --weight 96 --shape identity-skewed --workers W`.

| Workers | Members | Mean | Worst | The median member's core |
|--:|--:|--:|--:|--:|
| 200 | 2 × 25 | 525 | 732 | 81% |
| 288 | 2 × 36 | 305 | 368 | 88% |
| **512** | **2 × 64** | **325** | **437** | **75%** |
| 1,000, with no slow machine | 1 × 249 | 881 | 1,097 | 73% |

We kept 64. It is about as quick as 36, and each member has less to hold and to save. On real machines 2 × 64 took 0.95
s an epoch between saves and 2.2 s during one, with the median member 55 to 65% busy. **So the guard is still three
times too hopeful.** That run lacked the last four changes in the list below.

| Option | Verdict |
|---|---|
| Further replicas on the spare machines | Four replicas never finished the load on real machines, since each fetches all of it. They also leave no idle node to lead, relay or take input. |
| A size that the leader derives from the measured load | Not built. Input is admitted by what the smallest replica can hold, so a replica could not safely start small. |
| **One member for 8 workers** | Chosen. It changes nothing for a cluster that has the former default of 4 workers a host. |

On 1,000 machines at scale 1, 2 × 125 fell behind by 2 s an epoch in virtual time. We did not find out why. At that size
a simulated record stands for 512, and so takes 2.5 ms, which may overstate chains and hot keys.

## Pacing

One replica on 65 machines, at scale 0.25 and weight 32, with no checkpoints. Each row has six epochs, so differences
under 30 ms mean little.

| Setting | Apply and solve, ms | In all | A member's peers |
|---|--:|--:|--:|
| Rests of 600 µs a packet | 244 | 450 | 64 |
| And reports 7 ms apart, as in all further rows | 248 | 467 | 64 |
| Frames wait for busy workers | 237 | 442 | 64 |
| Every frame takes the grid | 223 | 428 | 26 |
| Rests of 900 µs | 318 | 515 | 61 |
| Rests 8 times as long before the close, not 3 | 399 | 554 | 61 |
| 121 members | 309 | 598 | 121 |

We had expected longer rests to help, and they hurt: an epoch is a fixed number of dependent exchanges, and each waits
for a flush. We took the grid and the wait for workers, where a packet takes over 80 µs to write. The gap between
reports now follows the cost too. That gained no time, but the root had been getting 1,000 a second.

## The other changes

- **Pings go round in turns.** Spares and late members had pinged all their neighbours twice a second.
- **Connections ended for no reason of health.** Of about 490, some 280 ended at whole minutes, when a ping crossed the
  close of an idle connection. The rest ended while the cluster formed. Such a close no longer counts against the link,
  and comes after 20 s. So we kept the detection of lossy links as it is.
- **An echo rides on the next frame.** With 16 processes there were 0.39 packets of echoes for each large one, and now
  0.33. The loads differed, so that shows little.
- **Members send producers on to spares.** A member that took input was 94% busy, and the others 71%.
- **The leader neither restores nor serves a restore.** It had lost its office a second into one. Recovery from losing
  124 of 250 then took 23 s in virtual time.
- **Acknowledgements ride on records,** where packets are costly. With the grid, they fell from 209 a second to 22.
- **A link has 7 s to answer,** not 3.5, above 128 nodes. A busy node had been taken for cut off during a real restore.

## What failed

**Riding acknowledgements on every cluster.** The story in which all of five nodes' links lose 4% then accused one node,
at seed 27 of 199, and so had two needless generations. A wider margin in the test for chance did not cure it. We think
that the change only dealt the losses differently, so the weakness probably remains.

**Cubic in place of BBR.** Single connections stall for 100 to 180 ms on 128 machines, with no packet lost, and we
suspected BBR's pacing. In two runs each connection had Cubic one way and BBR the other. Large packets of records took
19.5 and 15.1 ms at p99 with Cubic, and 18.5 and 15.5 with BBR, with 23 lone stalls against 19. The cause is not known.

**Turning quick acknowledgements off** saved 6% of the packets on loopback, for a system call after every read.
