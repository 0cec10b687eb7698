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
  epoch needs a stall eight times as long. If the stall comes again and ends by itself, twice that is allowed from then
  on.

## What failed

| Try | What happened |
|---|---|
| Only asking whether workers are stalled | Of two frozen nodes, one happened to be idle. It was found after the first move, and so waited 40 s. |
| Waiting at least as long as the epoch already had, since a move loses that work | Each new leader began afresh. With a thin leader and another thin node, the epoch took 33 s and nobody was moved. |

We did not build a rule on the times of pings. They overtake records and fragments, and so show little of a thin link.

## The cost

An epoch that is on time pays for one counter in the engine. While one is overdue, checkups take up to a tenth of the
leader's link. They need format 17. A job with a step of over 8 s is moved once, needlessly, and the node that is blamed
waits 40 s for workers. Its return begins any step that is then under way again.

## What it leaves

- A standby replica is not tested while another makes the announcements. Its frozen workers are found once it is needed.
- A spare has no workers to test. If a move gives some to one whose threads are frozen too, that takes 40 s more.
- A node with one frozen thread counts as stalled only once its other workers have run out of work.
- A node looks well without workers, so it gets them back after 40 s, and then every five minutes.
