# Testing every node while an epoch is overdue

**Durability and recovery.** A minority that fails one small test loses its workers, whatever the load.

## The problem

[The rule for stragglers](straggler-rule.md) blames nobody under shared load, relieves at most one node in eight, and
cannot see frozen workers on a node that has under three. So [a thin link](bugs/thin-link-holds-up-a-large-epoch.md)
held an epoch for a minute, and [frozen workers](bugs/frozen-workers-stall-every-epoch.md) held it for ever, where a
dead node costs a few seconds. We left that rule alone, since the latency of the main job rests on it.

## What we chose

Once a closed epoch has waited 3 s, the leader sends each node in turn 192 KiB, in the lane of the batches' fragments.
The node echoes it, has an idle worker take an empty step, and says for how long its workers have finished none. A node
stands out if it takes ten times as long as a majority and 50 ms more, or if its workers are stalled. It loses them once
it has stood out for 5 s, and for as long as a recovery should take. If the leader has workers, the next two nodes test
it, and ask for another leader if its link fails.

Two things could pass for a fault:

- **A sound link may be the only busy one,** as on the node that takes all the input. So no link fails before the
  majority's links could have carried the waiting input, and a member's share of the checkpoint, six times over. Where
  all links are slow, that time is long.
- **A long step of the job looks like a frozen thread.** The workers are moved once. Each further move for the same
  epoch needs a stall eight times as long. A step also has a second more for each megabyte of the largest unsaved batch,
  and twice as long as any stall that has ended by itself in the last 15 minutes.

## What failed

| Try | What happened |
|---|---|
| Only asking whether workers are stalled | Of two frozen nodes, one happened to be idle. It was found after the first move, and so waited 40 s. |
| Waiting at least as long as the epoch already had, since a move loses that work | Each new leader began afresh. With a thin leader and another thin node, the epoch took 33 s and nobody was moved. |
| Testing every node each second, from the leader and both its deputies | `--overload --seed 6` sent 157% of the bytes that it needs, against 85% without checkups. Sound nodes now rest for 5 to 15 s, which gives 101%. |
| Ballast whatever is waiting | On links of 3 Mbit/s it nearly doubled a backfill of 2 MB: `--overload --edition 8 --seed 732`. |
| The same 8 s for every step | In `--overload --seed 19`, a sound node on slow processors was moved in the middle of a batch of 17 MB. |

We did not build a rule on the times of pings. They overtake records and fragments, and so show little of a thin link.

## The cost

An epoch that is on time pays for one counter in the engine. While one is overdue, checkups take up to a tenth of the
leader's link. They need format 17. A job with a step of over 9 s is moved once, needlessly, and the node that is blamed
waits 40 s for workers. Its return begins any step that is then under way again.

## What it leaves

- A standby replica is not tested while another makes the announcements. Its frozen workers are found once it is needed.
- Links are tested only if 768 KiB a node are waiting, or 12 MiB in all. That counts input, and a member's share of the
  checkpoint.
- A node with one frozen thread counts as stalled only once its other workers have run out of work.
- A node looks well without workers, so it gets them back after 40 s, and then every five minutes.
