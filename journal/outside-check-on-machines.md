# An outside check on real machines

**Measuring and testing.** Check the promises from outside while real machines lose power and their clocks jump.

## The question

Do the five promises hold at scale 0.25 when machines lose their unsynced writes, all at once too, and when their clocks
jump? One machine cannot show that, since a killed process keeps its writes. Sixteen are the fewest that have two
replicas by default. The same machines then repeat [the run of sixteen at scale 1](traced-runs.md#sixteen-machines).

## The run

There was one run, on 419adbfb. Sixteen servers of 4 cores had TLS and the default layout: 64 workers in each of two
replicas. A client machine of 8 cores fed `identity-skewed` at scale 0.25 through `generate | replay`, with epochs of
one second. Beside that, recorded clients sent five inputs, and used reads, alerts, bookmarks and tokens on every node.

A program written from the manual alone had computed each epoch's digest, and the rings of 1,101 sampled accounts. The
recorded clients used other accounts, so each announced digest had to be the sum of that program's and a small model's.
The checks caught all 14 errors that were planted in the record of a rehearsal.

In about seven minutes, all 16 servers lost power four times, and minorities three times. A loss of power dropped
unsynced writes. There were also three partitions and two pauses, and four nodes returned with empty disks. The clocks
of up to seven servers at a time were wrong by one or two hours.

## Promises 1 to 4 held

| What was checked | Count | Wrong |
|---|--:|--:|
| Epochs' digests and counts of rows, over 269M rows, each heard by five subscribers | 358 | 0 |
| Recorded batches, each found in the epoch that its acknowledgement named | 15,749 | 0 |
| Batches that were sent again | 2,019 | 0 |
| Reads and alerts about the recorded clients' accounts | 3,788 | 0 |
| Look-ups of the 1,101 sampled accounts | 495 | 0 |
| Statuses, none of which may be older than an announcement already heard | 10,457 | 0 |
| Bookmarks that were written and read back | 2,188 | 0 |
| Whole exports at the end, of 87M links and of 82M accounts' rings | 2 | 0 |

No `closed_at` was ahead of the true time. No node panicked or stopped by itself, and all were ready at the end. Nodes
without a majority answered none of 8 batches and 311 requests for the status.

## Promise 5 was broken twice

Each time below runs from the fault, or from the restart, until a batch that was first sent after it was announced.

| Second | Fault | Recovery, s |
|--:|---|--:|
| 100 | All lose power | 21.2 |
| 140 | Seven lose power | 10.2 |
| 183 | Seven are cut off | **35.4** |
| 229 | All lose power, while split into two halves | 14.3 |
| 268 | The leader and five machines are paused | 8.0 |
| 312 | Seven hear nothing from the rest | **32.7** |
| 351 | Four lose power, and return with empty disks | 26.4 |
| 389 | All lose power, and again 10 s later | 11.7 |
| 437 | All are paused | 5.9 |

- **At 312, closed epochs were late.** Three epochs that had closed before the fault were announced 30.5 to 31.6 s after
  it. Nine nodes replayed 34 epochs, at about 0.7 s each, though a replay should hold about 10 s of work.
- **At 183, input was refused.** No closed epoch was waiting, but the cluster took no batch from 177 to 217, because it
  waited for a checkpoint. The partition healed at 215, so the run does not show how long the nine would have needed.

Both faults came about 9 s after the last minority had returned, while `replay` was pushing a backlog. The statuses
suggest two causes. First, a new generation's first save seems to take 25 s or more on seven to nine nodes, and the
manual asks for 15 s. Second, input was admitted again before that save was durable. The latest checkpoint stayed the
same for 115 s, through three generations.

Input was refused so often that only 358 of the workload's 384 epochs were sent in the time allowed. Three nodes also
lost power during the load, which was then announced at 49 s. That recovery is a known issue, and is not in the table.

## What the run does not show

It was one run, of one shape, and was not repeated. Only sampled accounts were checked in the workload's feeds. It had
no hub limits, text ids, resizes, upgrades or backups. A loss of power did not tear single blocks.
