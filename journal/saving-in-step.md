# Saving in step with the job

**Durability and recovery.** Let a save take more of each epoch as unsaved work grows, keep the chain with an owner that
lags, and make input wait early only after a failure.

## The problem

[On 128 real machines](cheaper-replicas-on-machines.md#how-the-runs-fell-behind), input waited for saves for 8 to 18 s
at a time. The checkpoint trailed the announcements by 30 epochs, while the machines were half idle.

The simulator showed none of that, and one epoch of its guard took 343 ms with [fewer images](catching-up.md). **Both
had one cause.** A timed run scales the sizes of chunks by its weight, but did not scale the 128 KiB that a member may
always have on its way. At a weight of 1,024 that stood for 128 MiB. So no budget ever bound, and each member had four
whole chunks in flight as the idle window ended. With that floor scaled and no other change, the guard's worst epoch
took 203 ms. We had suspected that the budgets overshoot together, and they were not there at all.

With budgets that bind, noisy machines showed the real pattern. Saves took 15, 25 and 26 epochs in turn, and the
checkpoint was up to 50 epochs old. There were three causes.

1. **An increment kept to the idle window until three quarters of the limit were used.** That window shrinks as epochs
   get slower. Where it carries less than the job changes, each save is longer than the last. The first haste came with
   a quarter of the limit left, and most of a long save still to do.
2. **Input waited early whenever the cluster was 10 s behind,** though a recovery would have been in time.
3. **An owner of the chain that was behind got no cut.** The leader waited for it to catch up, and after 8 s of work had
   another replica save in full. A replica that has just been moved is always behind.

## What we changed

- **Haste follows the one estimate.** From a quarter of the limit a member may keep a queue across a close. It grows
  from 40 to 750 ms. This replaces three priorities, the line to a deadline, and the rule for a save behind a backlog.
- **The budget asks for room for a compressed chunk.** It had asked for the size before compression, which is about
  twice that, and so seldom had a second chunk on its way. We did not time this alone.
- **The owner always gets its cut,** and its restore gets the same haste. It loses the chain once it has been waited for
  as long as a full save would take. This replaces the rules for an owner that is behind, excused or may catch up.
- **Input waits early only after a failure,** and for a saver that is behind among hundreds of nodes.
- **One record of what the unsaved epochs took** decides when to save, to pause, to hurry and to refuse. It replaces the
  lists that the pause and the early wait kept, and the announcer's sum for this purpose.
- **Undo logs may take four times the saved state,** since that is compressed. [Columns](columns.md) would have lost
  theirs after about 25 s. This is argued, and not timed.
- **Each node logs every refusal** with its cause and its length.

## What it gains

These are single runs of the segments job, with `--slowdown 2 --noisy --shape ordinary`. Both sides have the scaled
floor. For these runs a step of a save was priced at 16 ms in place of 2, which is nearer what real machines take.

| Machines, scale, seed | Epochs | Age of the checkpoint, mean / most | p50 / p90 / worst, ms | Input waited, s |
|---|--:|--:|--:|--:|
| 128, 0.6, 4: before | 70 | 15 / 40 | 243 / 367 / 470 | 0 |
| After | | 13 / 34 | 251 / 352 / 436 | 0 |
| 64, 0.35, 1: before | 80 | 14 / 34 | 219 / 788 / 1,066 | 0 |
| After | | 11 / 29 | 231 / 406 / 1,201 | 0 |
| 64, 0.35, 4: before | 80 | 15 / 39 | 181 / 392 / 782 | 0 |
| After | | 13 / 30 | 189 / 379 / 534 | 0 |
| 32, 0.25, 1: before | 100 | 21 / 50 | 267 / 300 / 373 | 0 |
| After | | 16 / 37 | 269 / 304 / 344 | 0 |
| 32, 0.25, 3: before | 100 | 19 / 47 | 304 / 841 / 1,088 | 42 |
| After | | 21 / 42 | 302 / 722 / 1,287 | **35** |

**The gain is modest, and the last run misses the aim of no refusal.** There the links are full, and the root's machine
is 94% busy. No schedule helps then. In the runs that are short of nothing, the most that is unsaved falls by about a
fifth, and the median epoch takes up to 12 ms longer.

On 32 such machines at scale 0.1, with seed 4:

| | Before | After |
|---|--:|--:|
| A backlog of 20 epochs: time to clear it | 30 s | 20 s |
| The same: input waited | 11 s | 2 s |
| 15 are frozen: the stall, and then the backlog | | 11.4 s, 7.9 s |
| 10 are frozen: the same | | 16.6 s, 11.9 s |

The stalls miss the aim of 10 s. A backlog counts as cleared when the announcements have caught up, and a save may still
be under way.

### With ghosts

These are single runs with the same flags, at the simulator's usual load for their size. There is no run from before.

| Machines | Run | Result |
|--:|---|---|
| 32 | 80 epochs, seeds 1 to 4 | No input waited. The checkpoint was at most 15, 51, 16 and 20 epochs old, and the worst epoch took 231 ms. |
| 32 | A backlog of 20 epochs, seed 4 | Cleared in 10 s, and no input waited |
| 32 | 15 are frozen | **Never caught up,** and was 98 epochs behind after 150 s. Input waited for saves. |
| 128 | 16 are frozen | A stall of 16 to 17 s. **It was still 17 epochs behind** when we ended the run, 70 s later. |
| 128 | 63 are frozen | A stall of 16 to 17 s. **A batch then timed out,** which ends a run. |

**The next bottleneck is the last member of each save.** With 16 frozen, 97% of the workers were saved in about half of
a save's time, and input then waited for the rest. Each member sends 2.3 times its own state or more, however slow it
is, and the top's worker has about an eighth of an increment.

## What failed

- **Haste from a tenth of the limit.** On 128 machines the checkpoint was 12 / 30 epochs old, against 13 / 34, but the
  median epoch took 268 ms and the worst 572.
- **Haste for an increment that has lasted long, if another replica serves.** It is
  [a patch](../experiments/haste-for-a-long-increment.patch). On 128 machines with ghosts, the last worker of an
  increment ended one epoch sooner of 15, and the next no sooner. That member sent about 20 MB a second either way. Its
  chunks each stand for 40 MB there, so the simulator may overstate this tail.
- **Waiting for a lagging owner until half of the limit was used.** A story with a slow restore and a small state
  failed, since the other replica could have saved in full long before.

## What stays

- **The six commands that plan a checkpoint.** The logs of released formats hold them, and a cluster must save while it
  is being upgraded. So [one command](one-way-to-plan.md) would be a seventh, and delete none.
- **The early wait after a failure.** The stories of repeated faults bound a recovery more tightly than the limit does.
- **The announcer's estimate of a replay,** which prices a planned move and the relief of a straggler.
- **One replica sends all the checkpoints.** Replicas differ in their inner states, so a second chain would double the
  bytes. With many small replicas, each member of the owner sends that many times as much. A slow member could
  [have others code its chunks](saving-on-small-machines.md#not-taken), which would spare it over half.
- **A bare majority of 128 cannot keep up.** Every majority must be able to read what is stored, and the next may share
  only two nodes with this one. So with 65 left, each byte is sent 32 times. At scale 1 the input alone is then over 1
  GB a second, and checkpoints ten times that. Coding for the survivors alone would narrow the promise.
- **Bytes.** With ghosts, 24 real machines sent 440 bytes of checkpoints for a change, which misses the aim of 250. Each
  increment has two images and the open journal, whatever its length, so fewer and longer ones should save about a
  sixth. That is arithmetic. The first increment was also as large as the state, since it held the load's feed. That
  feed is now made when it is read.
