# Keeping room for the checkpoint

**The real machine.** Have each disk keep as much room free as the ledger holds, so that the checkpoint that frees it
fits.

A disk refuses batches once its free room is less than its share of the last checkpoint and of the input since. A
checkpoint is tried whenever input waits for one.

## The problem

Three nodes had disks of 250 MiB, of which 128 are kept for the log. One open epoch took 119 MB of input, and left 3
MiB. Fifteen closes later input was still refused, though a checkpoint needed only 21 MB. Only a checkpoint frees input,
and two things stood in its way. Input had taken its room. And the leader guessed that it would be as large as the
input, and did not try what it guessed would not fit.

Our first attempt to reproduce this failed: its checkpoint took 42 kB, and fitted in what was left.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Let checkpoints use the log's 128 MiB | It cures this case, and no state larger than that. |
| Keep room for a better guess | There is none. We saw checkpoints of from 0.0004 to 6.7 times their input. |
| Have the leader alone refuse input in time | It hears of a disk up to 0.7 s late, and a small one can fill sooner. |
| Keep room for a checkpoint as a bare majority would code it | That is half of it on every node, so large clusters would need many times the disk. |
| **Each disk keeps as much free as the ledger holds** | It needs no guess. Any checkpoint of up to half the disk fits, and a larger one would leave no room for its successor. |

The disk enforces it at each write, and the leader uses the same figure to answer `429` with the reason.

## The result

The same input was refused at 61 MB, and taken again after the closes, with nothing done by hand. Eight senders of 7 MB
batches stopped at the same point. The price is that one epoch can use only half of the disks.

We first had the leader ask for 1 MiB more than the disks do. That refused input to the nine survivors in the test that
removes dead nodes, whose data takes just under half of their disks. Two thresholds for one rule were one too many.

## What it taught us

Whatever frees a resource needs some of it first, so that part must be kept from those who use it up. And a guess may
decide when to try something, but must not forbid the only way out.
