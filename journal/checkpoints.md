# When to take a checkpoint, and how to hide it

**Durability and recovery.** Save the whole state after every 1.5 s of work, in the quiet part of each second.

Save the whole state whenever the epochs since the last save took 1.5 s, and do it in the quiet part of each second.

## The problem

A recovery restores a checkpoint and replays what came after, and must end within 30 s. That asks for
frequent checkpoints. But the main job's state is about 40 GB (800 MB measured at scale 0.02), and
erasure coding more than doubles it. On 64 machines that move 200 MB/s each, one checkpoint is about
7 s of every machine's whole network. That asks for few, and for none while a client is waiting.

## Whole, or increments?

This was argued, not measured. At 2M changes a second, up to 120M accounts are touched in 30 s, out of
400M. Increments would be perhaps a quarter of the size. They would make a restore read more, need
compacting, and tie each to the line of execution before it, which a new generation or another
replica breaks. We save the whole state. Increments are the first thing to try if the state grows
much larger than the changes to it. [We later measured them](smaller-checkpoints.md#increments).

## When

A fixed period is wrong for most jobs: too slow after a bulk load, and wasteful when epochs are cheap.
What matters is how long a replay would take, and every node has just measured that, by running the
same epochs. So a checkpoint is due when they add up to **3 s**. Two more triggers bound the ledger:
120 epochs, and input of 8 MiB a node and half the last checkpoint. The last of these fires while a
bulk load is still open, so the cut falls right behind it.

We began with 6 s. With that, on 16 machines at scale 0.1, the [black-box checker](black-box-checker.md) saw the backlog
announced 7.2 to 7.4 s after one machine was lost, and 7.8 s after seven were. **We aimed for 5 s and missed.** Silence
takes 2.5 s of that, and a generation with little to replay stalled for 2 to 3 s, which leaves no room for any replay.
We halved the budget so that the unluckiest moment would still be within 10 s. It was not, and
[we halved it again](slow-recoveries.md#making-it-cheaper), to 1.5 s, and cut the longest save from 30 s to 20.

Every seat must know of a cut before it closes that epoch, and asking at the close would add a round
to it. So the leader marks the *open* epoch in the ledger, ahead of time.

## Hiding it

1. **A steady pace:** 16 MiB/s a node, or whatever ends in 30 s, since the replay grows meanwhile.
2. **Only in a lull.** At first no chunk was started between a close and its announcement. But a 4 MiB
   chunk, once coded, holds a machine's network for 40 ms or more, so one started just *before* a close
   is as bad. Closes come at a steady beat, so the 150 ms before the next is now kept clear too.
3. **Never starved.** After an epoch has taken half a second, saving goes ahead regardless.
4. **Denser coding.** Nobody waits for a chunk, so it can wait for nearly every disk. That took the
   expansion from 4 to 2.2.

The pace and the margins come from arithmetic on [the network's figures](pacing.md). We did not run
with each of them turned off.

## What went wrong

Three clusters of 16 processes on one overloaded machine (load average over 100), sharing one disk, showed how this
fails when the hardware cannot keep up. Slow epochs count as work, so they brought on checkpoints back to back. The disk
filled, leaders changed and sound nodes were evicted, which cost further restores. Latency reached 67 s. Every answer in
the runs that finished was right, but nothing in the schedule backs off when checkpoints are themselves the cause of
slowness. [A later entry](slow-recoveries.md) takes that up.
