# Pacing input for a slow save

**Durability and recovery.** Keep some room below the limit for each second that a save still needs, and give input that
room evenly, at a pace that the leader sets. Input stops only at the limit.

## The problem

Input was either fully on or fully off. A cluster that saved too slowly ran up to the limit on unsaved work, and then
took nothing until the seal. That lasted for 44 s on [a bare majority of 128](a-bare-majority-under-load.md). Five more
rules stopped input early after a failure, and let it go on again if the save took too long.

## The rule

[`allowed_rate`](../crates/cluster/src/checkpoint/pacing.rs) is a pure function. A save's time left comes from the
segments that its slowest member has stored, or early on from the last save. A sixtieth of the limit is kept for each of
those seconds. Once the room is less than that, input gets it evenly. The same holds for the work after the cut, which
stays unsaved through the next save.

The leader turns that rate into a ceiling on the input that the ledger retains, and sends it with its replies to
heartbeats. Some input is let in every 3 s in any case. The limit itself is unchanged, and every node still enforces it.

It replaces `Wait::{is_too_much, is_in_vain}`, `Saving::is_overdue`, `work_of_a_recovery`, `work_behind_the_saver`,
`backlog` and `WAIT_FOR_REPLAY_AND_SAVE`, and two cases of a laggard's patience. **It did not need fewer constants, as
we had hoped:** it has five, and only one went.

## What it gains and costs

These are single runs of `sim latency`. A pair is before → after.

| Run | Seeds | The longest wait of a batch, s | Cost |
|---|---|---|---|
| `--machines 16 --slowdown 6 --full-saves --await-saves --epochs 120` | 0 to 4 | 34, 37, 26, 23, 25 → at most 3 | The same wait in all, but from epoch 65 on, and not 87 |
| `--machines 48 --replicas 3 --slowdown 2 --weight 256 --shape ordinary --epochs 8 --freeze --thaw 60` | 11, 12 | 29, 33 → 1.9, 3.2 | On time 55, 64 → 77, 86 s after the return |

The second row's 77 and 86 s came with other changes to recovery, after which the returned nodes rebuild for 35 s.
Before those, and with the limit of the last seal that is described below, pacing gave 57 and 60 s. A cluster that is
limited by its saves can take up to a tenth less in all, since some room is unused at each seal. After repeated faults
that each undo a save, the unsaved work now creeps up to the limit, where it used to stop at half of it. Beside a save
that then hangs, a third of the input is taken, where most used to be.

## What failed

- **Pacing from half of the limit, always.** Saves have large fixed costs and long tails, so the room that was kept went
  unused. The first run above waited for 50 s in all, against 35.
- **A time left of ten times the time so far,** while no chunk was stored. Stories took 30 chores where 54 fit.
- **Counting only committed input.** Each opening let a whole epoch in, and then nothing for 15 s. A node now counts its
  own batches that are being stored, eight times over.
- **A limit that goes by the speed at the last seal.** The limit falls by up to two fifths when a slow save's first
  chunks are timed, which can be below the work that it has let in. But the frozen limit only fell at the next seal
  instead, and until then it allowed more than a recovery had time for. We took that back. The runs on real machines had
  it.
- **Each node pacing by its own estimate.** See the real machines below.
- **Never giving up a cut whose saver makes progress.** An owner that restores over slow links then keeps a quick
  replica from saving for as long as that takes, and `a_replica_that_is_behind_the_kept_closing_times…` fails. So it
  does if a stalled owner is not passed over. We kept both rules. But the owner's patience no longer shrinks near the
  limit, which is what [gave up an increment for a full save](bugs/moving-the-owner-refused-input.md) at the worst
  moment.
- **Delegates among 16 nodes,** to spare the member that is short of CPU. The wait in all fell from 37 to 33 s, and the
  median epoch rose by up to 7 ms. We left them off.

## What is left

- **Input that fills the limit within seconds still stops.** An independent test sent to three real nodes on links of 8
  Mbit/s. The unsaved work rose by a tenth of the limit each second, and input stopped for 10 to 16 s at a time, against
  5 to 12 s without pacing. As many rows were taken. Pacing begins too late for that, and lapses from a seal until the
  next cut has closed. We made no attempt on either.
- **The estimate of a replay is as hopeful as it was,** and there are still several. We did not take it from real
  replays. An attempt is in [its entry](bugs/replay-is-slower-than-its-estimate.md).
- **Fewer replicas after a loss** were not tried. With today's four, 128 simulated machines that lost 16 stalled for 4.9
  s, and had caught up 12.9 s later
  (`--replicas 4 --epochs 4 --weight 512 --slowdown 2 --freeze --frozen 16 --spare-leader --catch-up --seed 21`).
- We made no new attempt on [tiny costly epochs](bugs/tiny-costly-epochs-outrun-the-limit.md),
  [a stranded load](bugs/stranded-load-makes-a-recovery-late.md), a replica that is slower than its input, or the three
  nodes that once refused input for two minutes.

## On 64 machines

**The question.** With 33 real machines of 64 under the full load, does input ever stop for 5 s, and how soon after the
others return are epochs on time? The simulator's producers send one batch after another, and its replays are quicker
than real ones. Processes on one machine send fragments for next to nothing, so their saves are never this slow.

**The runs.** One of each `quick` build, on the same machines of 4 cores, with 92 workers, two replicas and eight
producers. They had `--freeze-at 15 --thaw-after 50 --epochs 125 -- --shape ordinary --scale 1 --seed 40417`. Such
machines are virtual, and differ up to twofold. They took 46 core-hours, of which 8 went on a start that we could not
use.

| | No pacing | Each node paces by its own estimate |
|---|--:|--:|
| The median epoch before the fault, ms | About 130 | About 160 |
| The furthest behind, s | 14 | **30** |
| The longest time with next to no input, s | 3 | **7** |
| Latency usual again after the return, s | 13 | 35 |

**That first version was worse than none.** At this size the survivors nearly keep up without pacing. The leader's
estimate was just short of pacing, and a third of the nodes had estimates just beyond it. They counted all input against
their pace, and the other nodes used it up, so they took nothing. The epoch that waited for them closed 15 s late. No
simulated run had shown it as clearly, since those producers all wait for whichever is held.

Both builds gave the same 126 digests. We did not check them against the seed, which takes more memory than we had.

## On 24 machines

**The question.** Now that the leader alone sets the pace, do real producers still starve, and does input stop for 5 s
where saves are too slow?

We first held the links to 160 Mbit/s, to make saves slow. The load then never ended, since
[congestion passed for lossy nodes](../docs/known-issues.md), and there were 39 generations.

The one run that counts had no such cap, machines of 2 cores, 24 workers and four producers, with
`--freeze-at 15 --thaw-after 60 --epochs 130 -- --shape ordinary --scale 0.4 --seed 77123`. Both took 9 core-hours. Its
digests were not checked, and no run without pacing was made to compare.

- The first epoch after the freeze took 10.7 s, and the survivors were 3 s behind by the return. Input was paced again
  and again.
- **Some input was taken in every 2 s,** and never under 0.12M changes a second, of the 0.8M offered. No epoch waited
  for a starved producer.
- Latency was usual 19 s after the return. A swap of workers 15 s later then put epochs 4 to 11 s behind until the run
  ended, and one announcement came 6.2 s after the last. So that run misses both aims for a return.

**A bare majority of 128, and the return among 250, have not been run with pacing.**
