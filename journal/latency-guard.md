# A guard on latency at size

**Measuring and testing.** The real nodes run the real job on a small graph in virtual time, with each record charged as
many.

## The problem

A round of fixes cost 10 ms on three nodes and several hundred on 128, and no test showed it. The one benchmark that
could have shown a part of it, the ledger's, had been panicking since a generation came to need a member. Nothing ran
it.

## Options

| Option | Why it lost or won |
|---|---|
| Two models, one of the ledger and one of the engine | We had these. They cannot show a root that is also a taker of input, a checkpoint, or the pause, and those made the bad run. |
| Whole nodes with a stand-in job | Quick, but a change to the rings job could not be timed, and would never fail the guard. |
| **Whole nodes with the rings job, on a small graph** | Chosen. It also checks the job's digests on 128 machines. |

It uses the cluster simulator's world, event loop, disks and fair queues. It does not use that world's model of the
transport, whose frames of 4 KiB would be 2M events for each second of a checkpoint on 128 machines. A message is priced
whole.

## Wrong guesses

**We first charged every record that a worker received, and every byte of records, at the graph's weight.** Solving then
depended on the weight:

| Weight, on 128 machines | Solve, ms | The load's CPU | Each epoch's CPU |
|--:|--:|--:|--:|
| 128 | 108 | 86 s | 4.5 s |
| 512 | 316 | 34 s | 2.5 s |

Each of the 512 workers sends the coordinator one message and gets one back, whatever the graph's size, and those were
being multiplied too. Now a step is charged for the lesser of what it receives and what it sends, and the bytes are part
of that price.

**We then let a machine wait for the longest of its four steps.** One simulated record was 1.3 ms, so chance alone made
one worker slow. Solving on 16 machines took 40 ms at a weight of 64, and 75 at 512. With the four steps' work shared
among the cores it takes 34 and 48.

**With the job's own limits, no checkpoint was sealed in 30 epochs on 128 machines,** though nearly all of it was saved
in 14. We think that the largest ring fitted in one block, which stood for a chunk of hundreds of megabytes. With blocks
128 times smaller it is sealed in 15.

**The age of a checkpoint was first the number of epochs that a failure would replay.** That keeps growing until the
second seal, which is later than a run ends. It is now the time since the last seal.

## Against real machines

`identity` at scale 1, in median ms, with the code of `edfac79`. The real runs had another generator, whose hub is less
kind, and each is one run.

| Machines | | To the close | Apply | Solve | Announce | In all |
|---|---|--:|--:|--:|--:|--:|
| 32, one replica | Real | 49 | 48 | 230 | 30 | 382 |
| | Virtual | 73 | 24 | 128 | 47 | 276 |
| 64, one replica | Real | 70 | 42 | 167 | 37 | 344 |
| | Virtual | 70 | 23 | 111 | 47 | 238 |
| 128, two replicas | Real, `payments`, epochs 1 to 8 | 181; 76 for a producer away from the root | 62 | 124 | 29 | 383 |
| | Virtual | 73 | 13 | 78 | 39 | 201 |

The ledger's two parts are about right on 64 and 128. On 32 the model's checkpoint, whose chunks are too large, gets in
their way too much. The job's part is half to two thirds of the real one. The root is the busiest machine in both, but
with 7,100 packets a second against 13,000 to 20,000, and the median machine has 1,600 against 5,000. **The model does
not fall into the loop of the bad run,** in which the root's checkpoint ran late and the pause then held every epoch.

On 1,000 machines, with no checkpoint and after [the ledger's changes](ledger-rounds.md), four epochs took 199 to 221
ms. We gave up on a run with a checkpoint, in which one epoch took minutes to simulate. A first attempt, in which
forming paid 128 µs for each packet, had not formed after three minutes of CPU, while one with free packets forms in
one. We did not find out whether that is the simulator's slowness or the protocol's.

## What it catches

On 16 machines, where eight seeds gave 94 to 110 ms in all:

| Planted | Close | Apply | Announce | In all |
|---|--:|--:|--:|--:|
| Nothing | 24 | 6 | 20 | 101 |
| A third round before an entry is final | 32 | 6 | 28 | 117 |
| A pause until each close | 24 | 39 | 20 | 140 |

An extra round moves the total by little more than the seed does. So each part has a bound of its own.

## Where the time went before closes were forecast

Median milliseconds in virtual time, from the commands above. These runs did not forecast the close, and the one on
1,000 machines waited for final entries.

| Step | It ends when | 16 machines | 128 | 1,000 |
|---|---|--:|--:|--:|
| Store | The last batch is on enough disks | 16 | 24 | 23 |
| Close | Half of the members have ended the epoch's input | 17 | 6 | 41 |
| Read | All have, including those that had to fetch a batch | 0 | 1 | 3 |
| Apply | The last changes are applied | 9 | 16 | 10 |
| Solve | The root finds the epoch complete | 12 | 44 | 62 |
| Announce | The digest is final, and every producer has heard it | 20 | 39 | 50 |
| **In all** |  | **76** | **130** | **193** |
