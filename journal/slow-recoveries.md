# Recoveries that took over 30 s

**Durability and recovery.** Seal a checkpoint before announcing a bulk load, keep queues short, and let catching up
come first.

We expected thrashing, and found mostly that no checkpoint was ever sealed; the rest was reads and queues that made
congestion worse.

## The problem

Three runs broke promise 5, none with a wrong answer.

| Run | What clients saw |
|---|---|
| The checker's seed 63: 16 processes on one busy 32-core machine, `payments` at 0.1 | Recoveries of 31.5, 35.5 and 59.1 s |
| Its seed 54: 16 processes and two replicas at 0.02, all through one Python proxy that moves about 190 MB/s | 14 generations in 90 s, and nothing announced for 4 minutes |
| 64 real machines at scale 1, with 31 killed | The first stalled epoch after 26 s, and then latency stayed at 32 s |

Our plan was to stop evicting nodes during a restore, and to take fewer checkpoints. The checker records every status
reply, so we first laid those out in time. **Both guesses were wrong for seed 63.** No sound node was evicted, and there
were too few checkpoints, not too many.

## Seed 63: the replay grew without bound

The first checkpoint was sealed 250 s after the load. A paced save took 25 s, a fault came sooner than that, and each
new generation drops an unfinished checkpoint. So seven recoveries in a row loaded the whole graph again, at 25 to 33 s
each.

| Step | What the same seed then did |
|---|---|
| Announce a bulk load only once its checkpoint is sealed, and save that at full speed | The first recoveries were short. Then the same thing happened later: nothing was sealed after epoch 10, and the tenth recovery replayed 300 epochs and took about a minute. We stopped the run. |
| Also hurry the checkpoint after a replay of over 8 s, compress checkpoints, take them twice as often, and all that is below | **Passed. The longest of 12 recoveries was 12.4 s,** at a load average of 40 to 100. |
| The same, in the independent check, while other work held the load average at 100 to 600 | Six of 12 took 31 to 44 s. |

Holding back the announcement makes no load faster. A failure *during* a load still repeats it, and may take over 30 s.
What it buys is that once the cluster says that it is in service, the load is behind it. It also moves the first and
worst checkpoint out of the first timed epochs. We considered holding announcements after a long replay as well. That
would bound the next recovery by lengthening this one, with a client waiting, so we did not.

Hurrying is not free: after a replay of 6 s, it slowed the backlog from 100 ms an epoch to 330 on 16 real machines. We
moved the threshold from 6 s to 8.

## Seed 54: congestion fed on itself

Each fix uncovered the next. These runs shared the machine with other work, at load averages from 45 to 350.

1. **A late fetch was repeated,** after a fixed 0.1 s plus 0.1 s for each MB, and more widely each time. Under
   congestion every fetch is late: one restore sat at "32 chunks to go" for a minute. Late now means three times what
   fetches have lately taken, and a seat reads more chunks at once only while each comes within 0.75 s. A test caught
   our first average being dragged to nothing by the node's own instant answers, which always come first. It now falls
   eight times slower than it rises.
2. **Sound nodes were evicted.** We scaled the patience by the median round trip, and it changed nothing: the queues
   were on the busy half of the connections. The upper third of the round trips did better.
3. **The queues were not ours.** During a resize, 508 MB sat in the proxy's sockets, and there were 47 terms of office
   in four minutes. Lanes order messages only until they leave the process. So each lane now goes in stretches that the
   peer echoes, and which shrink while echoes are late ([`window.rs`](../crates/server/src/transport/window.rs)).
   With only checkpoints throttled, a replay's records still starved single links for over 3.5 s, so every lane but the
   control lane is. The price is one small frame for each stretch, and that a lone distant link may be only half used.
4. **Repair crowded out the restore.** Seven wiped nodes each fetch the whole checkpoint to rebuild their share, and
   that recovery took 95 s. Repair now gives way to a backlog, and of two replicas that start together one goes first.
   The simulator at once found a seat that could not replay *until* a repair was done (`--straggler`, seed 219), so
   repair keeps one second in five.

**It now settles every time, but keeps the 30 s only sometimes.** The proxy is a sixteenth of the network that 16
machines would have, and less when the machine is busy. These are all our later runs:

| After | Load average | Result |
|---|--:|---|
| All of the above | 60 to 600 | The load's checkpoint missed its 20 s, and three recoveries took about a minute or more. |
| Waiting for that checkpoint as long as the load took | 25 to 55 | All 12 faults survived; two took 36 and 44 s. Sealing had been waiting for the other replica's long replay. |
| Sealing without it, after a long replay | 30 to 130 | Copying for a resize starved a replay, and an epoch took 119 s. |
| The same, run again for the independent check | 20 to 40 | **Passed,** with 18.6 s the longest. |
| Giving way for as long as there is a backlog, not only 30 s | 20 to 50 | The resize took over the checker's minute, and its backlog 61.5 s. We cannot say that this last change helped. |

## 31 of 64: the survivors saved themselves to death

At a bare majority, any two fragments must decode, so a byte that is saved costs 16 bytes on 33 nodes, and 32 on 65. The
next checkpoint came at its usual pace, took 165 MB/s of every machine, and could never have fitted beside the input.
Now the pace is divided by the expansion beyond three, a checkpoint is skipped unless it fits along with the input that
will arrive while it is saved, and a new generation catches up first. Without checkpoints, 17 MB/s of input a node fills
20 GB in 20 minutes. Removing the dead nodes ends that.

Working through the same case showed two faults in the client. It failed over to the *next* node, so a dead half of the
list was tried one by one, and every producer ended on the same survivor. And a node that takes 4 MB/s sends 70. The
client now jumps three eighths of the list, and the load spills into its other lanes when batches pile up.

We repeated that run at a quarter of the size: 16 real machines, `payments` at 0.25, and 7 killed, among them the leader
and both producers' nodes. The checkpoint was 35 epochs old.

| Noticing | Restoring 7.6 GB | Replaying 35 epochs | First stalled epoch | Back within 300 ms | Afterwards |
|--:|--:|--:|--:|--:|--:|
| 3.5 s | 5.2 s | 5.6 s | 13.9 s | 18.5 s | 64 to 142 ms |

## 9 of 20 at the full scale: one machine kept ten waiting

With 9 of 20 machines killed at scale 1, the stalled epoch came after 30.8 s. We suspected the replay: batches not read
ahead, or epochs waiting on round trips. **That was wrong.** Each machine's counters, sampled every 2 s, gave this:

| From | To | What the survivors did |
|--:|--:|---|
| 0 s | 0.8 s | Noticed. The processes were killed, so their machines refused calls. |
| 0.8 s | about 13 s | Ten of them restored, each sending about 250 MB/s. The eleventh, which was losing two thirds of its processor time to other tenants, sent as much, and restored little. |
| 13 s | 22 s | Ten were idle, and the eleventh restored. |
| 22 s | 30.8 s | Replayed 36 epochs. The batches had been read during the restore. |
| 30.8 s | the end | A hurried checkpoint, 5.5 times its size once coded, filled the network. An epoch of the backlog took 0.5 s, against 0.24 in the replay. |

So a generation's plan now names the slow machines. They are dealt fewer workers, and asked last for fragments. With 33
of 64 left, a chunk needs 29 fragments, so the four slowest need serve none. And a checkpoint is hurried only if it
could end in the time that it is given.

We judge speed by the kernel's count of stolen time. The share of busy workers, which we had, changes with the number of
workers, and so would undo its own cure. Stolen time is worth acting on because it lasts: that machine lost over 0.4 in
every 20 s of two runs, as did one of 64 in nearly all of two earlier ones. Others lost 0.2 to 0.5 for a minute and
recovered, which is why workers are not moved merely for that.

We tried it once each way on one 32-core machine: 16 processes with a core each, two replicas, `payments` at 0.1, seed
901, 7 killed, and one survivor stopped for 6 ms in every 10 and shown counters to match. Other work held the load
average at 50 to 70, so this shows only that it works. All answers were right.

| | That survivor's workers | Noticing | Restoring and replaying 25 epochs | An epoch of the backlog |
|---|--:|--:|--:|--:|
| Before | 14 | 1.2 s | 13.0 s | 255 ms |
| After | 3 | 4.0 s | 10.9 s | 180 ms |

The second run seems to have killed the leader too, whose successor gave the other dead nodes their full 2.5 s, though
they had been refusing its calls. It now remembers that.

With `--starved`, one of the simulator's machines reports such a loss throughout. That failed 40 seeds of 1,000 at
first: we had counted stolen time against a node's probation, so after one restart it never got a seat again.

We also froze 31 of 64 processes on that machine, four times, with `identity` at 0.005 to 0.02 and a load average over
100. In the two runs that we watched, the leader was among them, and the survivors had one generation after 4.1 and 4.3
s, with no other tried first. The worst epochs took 4.4, 4.8, 5.9 and 10.7 s, all with right answers. In the last, the
first stalled epoch came after 5.5 s and the next 6 s later. We suspect the client, which waits longer for each silent
node that it has tried, but did not catch it again.

That run at the full scale was also lucky. Its checkpoints were sealed 33 s apart, so a failure could have had up to 66
epochs to replay. Worse, that much retained input passed for a bulk load, during which a silent node is given longer:
over 5 s at that size. Input now counts as bulk only from half a checkpoint's size.

We were tempted to save half as often with two replicas, since epochs are about 45 ms slower during a checkpoint. But on
30 machines of 4 cores, `identity` at scale 1 restored in about 10 s and replayed only about 2.6 epochs a second, with
the starved machines flat out (judged from their traffic). After noticing, that leaves time for some 42 epochs, and
saves of 20 s back to back already make up to 40. So the pace stays, and a seat that is behind with its share no longer
makes way for the early pass.

## Making it cheaper

| Option | Verdict |
|---|---|
| **Compress checkpoints** | LZ4 left 0.66 of the bytes, at 300 MB/s, and zstd 0.57 at 190. A byte costs these machines several times that to code and send, so we took LZ4. At scale 0.125, 5.0 GB became 3.8. |
| **Checkpoint sooner** | We had taken an epoch's latency for the cost of replaying it. It leaves out what was done while the epoch was open: 55 epochs that had added up to 3 s took 5.7 s to replay. The budget is now 1.5 s. |
| **Believe a refused connection** | A killed process is given up in 0.6 s, not 2.5. A machine that vanishes still takes 2.5 s. |
| Replay several epochs as one | Argued. The feed of each epoch is part of the state. |
| Survivors keep their own chunks | Argued. It would save about half of a restore, which is under 2 s on 16 machines, for a copy of the state in memory or a second kind of file on disk. |
| Run the new generation beside the old, when a node returns | Argued. It is the cure for the stall on a return, and takes twice the memory, which two replicas put to better use. |
