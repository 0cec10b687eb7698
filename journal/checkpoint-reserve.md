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

## The rule in full

Only a checkpoint frees any disk, so each node keeps room for one: as much as its share of the last checkpoint and of
the input since. If an increment would need less, it keeps only its share of 15 times that input. It refuses batches
once `tidewater_disk_room_bytes` is down to that, and carries on voting. Nor does it rebuild batches into that room, so
it is not ready until the next checkpoint. While such nodes are a minority, input and checkpoints go on without them.
When too many nodes do, input gets `429`. **That clears by itself** once a checkpoint is sealed. If no close comes
within 3 s, the workers start afresh and save the epochs that have closed. Only if the open epoch's own input fills the
room must you close that epoch, or give the disks more. A batch that names that epoch could then never be taken, so
after 90 s it gets `413`, and `bench` and `replay` stop and say why.

While nodes are down, each of the rest needs more for a checkpoint. It keeps that room too, if it still has it, so an
epoch can then hold less. And if a resize's copies do not fit beside that room, input waits while a checkpoint goes
first.

If it does not clear, the checkpoint has filled the disks, or nodes are down. `status` and the
`429` then say so. A checkpoint can grow to about four fifths of the room. **Keep it under half,** since `upgrade`,
`change-job`, a resize and a bulk load each need room for a second copy. Closed epochs are still announced, and a
replaced disk is still rebuilt if a majority of the nodes are whole. Free some space or grow the volume, and input
resumes by itself; no restart is needed. A quarter more room than there has been is tried at once, and less than that
may wait for up to an hour. Never delete files inside a data folder.
