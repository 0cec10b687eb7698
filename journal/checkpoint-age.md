# Keeping the checkpoint young

**Durability and recovery.** Let a node that is behind with a checkpoint stop yielding to epochs, since the slowest node
sets the length of the next recovery.

A seat that falls behind with its share of a checkpoint stops being courteous, and a state that is slow to restore is
saved sooner.

## The problem

At scale 1 on 28 machines, a save was meant to take 20 s, but checkpoints came 18 to 53 epochs apart. Just before one is
sealed, the last is two such gaps old. Our three recoveries had taken 21 to 26 s with 38 to 61 epochs to replay, so we
put the unluckiest at 40 s, against a promise of 30.

We built a smaller model: 16 machines of 8 cores, two replicas, `identity` at scale 0.57, so that each seat had the same
share. Seven were lost, the leader among them, with the checkpoint 69 epochs old. Every digest was right.

| Noticing | Restoring 14 GB | Replaying | The stalled epoch was announced after |
|--:|--:|--:|--:|
| 4.2 s | 11.7 s | 14 s, at 190 ms an epoch | **29.7 s** |

## Where the time could come from

| Option | What we found |
|---|---|
| A faster replay | On one machine an epoch at scale 1 is 6.5 core-seconds for `payments` and 9 for `identity`, and no function has over 13% of that. On the real machines the workers were half idle, waiting for the one or two that were losing cores. We saw nothing large to take. |
| A faster restore | At a bare majority nearly every survivor must serve its fragments, the slow ones too. Processors were mostly idle. |
| Replay several epochs as one | Argued. The work is in the changes, not the rounds, and each epoch's feed is promised. |
| [Increments](smaller-checkpoints.md#increments) | Argued. Restoring an epoch's increment would take about 130 ms, and replaying it takes 190 to 235. |
| Restore old feeds last | Argued. They are up to two fifths of `identity`, but little of `payments`, and reads would have to wait for them. It is what we would try next. |
| Both replicas save, by turns | Argued. It takes a quarter off the age for twice the traffic, and leaves neither replica quick. |
| **Save on time** | Below. |

## Why saves were late

We guessed that every seat was late, held up by packing one chunk at a time, or by its three chunks waiting for their
commit. **Neither was the main cause.** We logged each seat. Packing a chunk took 8 to 18 ms, and most seats ended in 22
s, as paced. One or two took 30 to 39 s. Those were on machines that were losing 1.5 to 3 of their 8 cores, and a chunk
took them 200 ms to store where the others needed 60.

They were also as courteous as the rest. A seat counted as behind only after its whole 20 s had gone, and could never
make up more than half a second.

The same run took these settings in rotation, one checkpoint each. The hosts grew busier towards its end, so only the
direction counts.

| | Slowest seat, s | Latency meanwhile, p50 / worst, ms |
|---|--:|--:|
| As before | 36.9, 29.9 | 92 / 138, 123 / 190 |
| A chunk that only waits for its commit makes room for the next | 23.3, 38.9 | 87 / 119, 139 / 193 |
| … and a seat is behind as soon as it is off its pace | 30.4 | 79 / 108 |
| … and packs two chunks at once | 24.3 | 88 / 256 |
| Room as above, packing two, and five chunks on their way | 23.2 | 91 / 126 |

## What we chose

- **Only chunks that are on the network count** against a seat's three.
- **A seat may make up 4 s.** Once it is 1.5 s behind, it has five chunks on their way, and does not wait for the early
  pass.
- **At 3 s behind it saves through the close too,** if another replica is serving the clients. That slows a replica that
  was losing anyway, and one slow seat's traffic is little to the others. With one replica it would be paid for in
  latency, so it is not done.
- **A seat's pace follows its own number of workers,** not the average.
- **The longer a restore would take, the smaller the replay's budget.** `payments` is so quick after its close that 1.5
  s of work was 31 to 46 epochs, each costing 235 ms to replay. At this size the budget is now a third, so it is saved
  without a break. On 128 machines it would be 84%, and on one it is unchanged.

We left out packing two at once, since packing was never the wait.

## What it gave

[At scale 1 on 28 machines](runs.md#on-30-machines-with-more-checkpoints), on hosts that took twice as
much as before:

| | Before | After |
|---|--:|--:|
| Epochs between checkpoints, `payments`; `identity` | 31 to 46; 18 to 53 | 21 to 38; 22 to 42 |
| The oldest that a checkpoint got | About 100, by estimate | 73 |
| Recoveries, s (age of the checkpoint) | 22.5 (42), 26.4 (61), 21.0 (38) | 22.1 (30), 26.7 (59) |
| The unluckiest recovery, by estimate, s | 40 | 33 |
| p99, ms, `payments`; `identity` | 115; 184 | 224; 239 |

**We had hoped for saves of 22 s and an age of 45, and missed.** Some saves still took 40 s. We take that to be a
starved seat, but did not log the seats in these runs. The tail is longer too, and we do not know how much of that is
this change. We kept it because the 30 s is a promise, and the p99 is still within its target. If it must go further,
the next step is to have a quick machine code and send a slow one's chunks.

## The client

After 13 of 28 nodes fell silent, one close had taken over 6 s, and we blamed the search for a living node. The client
did try one node after another, and waited longer at each. Now, after two quiet nodes, it probes eight at once and goes
to the first that answers. In a test with seven silent nodes in its way, it sent the batch to two of them instead of all
seven, which had taken 35 s at that test's timeouts.

**That was probably not the 6 s.** With the change, the first close after the fault took 1.2 to 1.6 s, and yet one took
6.8 s, 21 epochs later. That is when the cluster starts to refuse input, as it is meant to with over 20 epochs
unannounced, and its log said so.
