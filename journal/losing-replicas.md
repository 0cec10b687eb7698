# Moving a replica that is losing the race

**Durability and recovery.** A replica that is late in three epochs, and behind another, leaves its slow machines at
once. Three or more replicas take only the machines that their workers need.

## The problem

On [128 real machines](cheaper-replicas-on-machines.md#how-the-runs-fell-behind), one machine in ten lost 35% of its
processor time and the worst 50 to 70%. Only replica 1 was ever moved, and every run fell behind. Two rules could have
moved replica 0. We found these reasons by reading them against the runs' figures.

| Rule | Why it did not act |
|---|---|
| Swap members for spares | The chain's owner waited 60 s, and any other replica 120 s. Replica 1 was the owner, and the runs were over by then. |
| | No replica could swap while announcements were behind, which is just what a slow member causes. |
| | A burden was an average over 30 s of a signal that is itself an average over 10. |
| Relieve a straggler | It had to run at under 0.6 of the speed of the worst machine but an eighth. That one lost 30%, so a straggler had to lose 58%. |
| | Every recovery of the other replica cleared the scores, and a relief after which epochs were still late barred the next for a minute. |

Besides, a replica of 16 members or fewer put its slow members last, and the last rank holds worker 0.

## The rule

A replica is *outrun* in an epoch that it has not completed within the latency target, and that another has completed.
After three such epochs it is *losing*. It then swaps its burdened members for spares if that gains 15 points, and drops
a straggler. It waits only until no replica is recovering and it is not the one that is ahead.

| Option | Verdict |
|---|---|
| Count only epochs that another replica had on time | That was the first version. It does nothing when every replica has a slow member, as in the real runs. |
| Relieve one member at a time, as a fault | Each costs a restore, and keeps the machine out for minutes. Stolen time has moved on by then. A swap replaces all the slow members at once, and blames nobody. |
| Move the chain's owner at once too | That undoes its save. It waits up to 10 s for the seal, which also makes its replay the shortest. |

The periodic swap stays, for replicas that are on time and seldom first. It now waits 60 s whichever owns the chain.
During a load, all replicas make their first swap together. One after another, the third had missed its turn in the
simulator.

Up to 128 nodes, each of three or more replicas takes one member for four workers, if that is under three quarters of
its home. On real machines, 7 replicas of 18 had beaten 3 of 42, but a home of 18 has room for only three spares.

After a swap, worker 0 and its helpers, which are the next eighth of the workers up to six, each get a quiet member of
their own. Before, worker 0 was seated first and the dealing then began at the same member, so a replica that did not
own the chain had workers 0 and 1 on one machine. A story shows that. The gain has not been timed.

## In the stories

Every replica gets one member that loses 35% of its time, and makes each epoch late. On 32 nodes with two replicas, and
on 72 with three, all are moved within seven epochs, one after another, with one generation each.

## In the simulator

These are single runs of the job before ghosts, of
`sim latency --machines 128 --replicas 3 --slowdown 2 --noisy --weight 2048 --scale 0.35 --epochs 100 --checkpoint-every
120 --seed 1`. **They show no clear gain.** Announcements were on time with the old rules too, so that run lacks the
real runs' fault.

| Rules | Members of each | Median / worst, ms | Generations after the load |
|---|--:|--:|--:|
| Old | Up to 43 | 190 / 311 | 1 |
| New | Up to 43 | 204 / 277 | 1 |
| New | 21 | 242 / 381 | 1 |

## What is not known

- The chain's owner is [not moved while saves barely keep up](bugs/moving-the-owner-refused-input.md), however slow it
  is. If only its restore would take too long, [its new members fetch ahead](the-last-member-of-a-save.md).
- Machines that are slow and show no stolen time are found only as stragglers, so only if they are three times worse.
- The leader does not see the time before a close or after a completion, about 50 ms. So a replica that is just within
  the target by its measure is not losing.
