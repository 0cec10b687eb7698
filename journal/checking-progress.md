# Checking that frontiers are never early

**Measuring and testing.** Hold every frontier against the truth, and plant bugs to test the test.

A simulator holds every frontier against the work that is really outstanding, and planted bugs showed us that its first
version was nearly blind to the subtlest mistake.

## The problem

An early frontier is a wrong answer that nothing reports. It needs a rare order of messages, and even then the output is
usually right, because the late record gets there in time after all. So comparing outputs finds little. A toy model that
we wrote before the design had missed reordered reports in all of 5,000 runs, because none of its operators sent while
keeping a capability. We took two lessons: check frontiers themselves, and test the test.

## What we built

`cargo xtask sim progress` makes a random dataflow for each seed and runs it on real engines.

- **The truth is kept by the operators,** which note each record and capability as they take, hold and send. True
  frontiers come from walking the plan, with none of the tracker's code. Summing the engine's own deltas would have been
  simpler, but would have agreed with any miscount.
- **Every frontier is checked after every event,** on the seat and as each operator sees it: not early, and not
  backwards. Each completion must come in order, with the whole digest. At the end every seat must have the exact true
  frontier, and the network must fall silent.
- **An engine is called only when it has asked to be.** Polling would hide a lost wake-up.
- **A worker can be paused in the middle of a step,** while the simulator carries on from inside the operator. One
  thread thus meets races between several.
- **Faults:** packets are delayed, reordered, repeated and dropped; machines are slow, paused or late to start; packets
  of other generations stray in. Trees run from a chain to a star, and pacing and relaying are random.

**10,000 seeds show no violation,** over 44 million changes to the outstanding work, in 9 minutes of CPU. Of those
seeds, 2,338 nest loops three deep, and 50 run 1,000 workers with 20 epochs in flight and 40 or more iterations in each.
The test command runs the first 500, and one more large one.

## The bug that it found

An operator that watched a stream which no input can reach waited for ever (25 of the first 199 seeds). Such a frontier
is empty from the start, so it never *moves*, and only frontiers that moved were sent down. The root now opens each
generation by sending all of them. No early frontier has been found.

## Planted bugs

They are planted from outside, by a tap on each seat's link to its parent, so the product has no trace of them. The tap
ends the link on both sides and loses nothing; otherwise every bug would be "caught" merely as a stuck run. Two harmless
rules, delaying reports and sending creations first, must pass, and do.

| `--plant` | Caught, of 1,000 seeds | First seen as: early | backwards | stuck | other |
|---|--:|--:|--:|--:|--:|
| `reorder` (a seat's deltas, one by one) | 612 | 446 | 143 | | 23 |
| `reorder-reports` (whole reports) | 61 | 42 | 11 | | 8 |
| `negatives-first` | 802 | 611 | 168 | | 23 |
| `apply-twice` | 832 | 149 | 24 | 650 | 9 |
| `channel-per-location` | 599 | 440 | 145 | | 14 |
| `oldest-epoch-first` | 217 | 111 | 104 | | 2 |
| `reparent` | 31 | 20 | 4 | | 7 |
| `clamp-negatives` | 855 | | | 855 | |
| `unnumbered-frontiers` | 675 | | 675 | | |
| `no-fence` | 501 | 322 | | 3 | 176 |

"Other" is a short digest, or for `no-fence` mostly records that nobody had sent.

**We had assumed that more traffic and more faults make a better test. For the subtle bugs the opposite is true.**
Reordering whole reports at first showed in 8 of 995 seeds. To do harm, a record must be created in a report of its own,
still be on its way after the news has gone round, and have no other work near it whose count would hide its absence. So
we changed the runs, one step at a time:

| Change | Seeds of 995 that caught `reorder-reports` |
|---|--:|
| None | 8 |
| Sparser runs; records slower than progress; operators that dawdle longer | 19 |
| Reports held for up to 128 hops, not 10 | 34 |
| A third of seeds have one record an epoch, and report every step at once | 53 |

The two rarest are still seen in only 3 to 6% of seeds. The test wants each bug found within the first 100 seeds, and
ten times in 1,000 ([it was looser for a while](bugs-found-by-review.md#a-test-that-had-been-loosened)). Those first
seeds are among the 500 that the test command runs on the real code.

## Breaking the engine by hand

Bugs on the wire say nothing about the checks on the engine, so we also broke seven lines of it, one at a time.

| Mistake | Seeds that caught it |
|---|---|
| An operator is not shown its frontier until it holds a capability | 199 of 199, early |
| Paths through an inner loop are left out of the summaries | 185 of 199, early |
| Mail that comes in mid-step does not wake the worker again | 115 of 199, stuck |
| The epoch after a checkpoint is let in too soon | 64 of 199 |
| A frontier that moves in mid-step does not wake the worker again | **0 of 199 at first.** Our operators watched all their inputs or none, and so held up the very frontier that they waited for. With some inputs unwatched: 4 of 1,000, stuck. |
| A loop tells its parent of times that came from the parent | The simulator had not finished after 100 s. The comparison with timely fails at its fourth graph. |
| A child's report does not wake the flusher | **None.** The links' 200 ms tick sends it late, and the simulator does not judge speed. |

## The model checker

Random search can miss what exhaustive search cannot. `stateright` tries every schedule of three seats running the real
`Protocol`, with seven steps of work. In every state it checks that no frontier is early or has gone back, and that the
run can still finish. A *mishap* is one drop, repeat or needless probe.

| Tree | Mishaps | States | |
|---|--:|--:|---|
| Chain | 0 | 73,269 | in the test command |
| Star | 1 | 291,158 | in the test command |
| Chain | 1 | 19,149,854 | 4 minutes; run with `--ignored` |

With reports applied in order of arrival, it finds an early frontier within about 4,000 states.

## What none of this sees

Threads interleave here only at the ends of operators, so races inside the engine's own locking, and in the thread pool,
are left to tests with real threads. Crashes belong to `cargo xtask sim cluster`.
