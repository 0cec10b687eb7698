# One command to plan every checkpoint

**Durability and recovery.** We built a single ledger command that plans any checkpoint, and have not merged it.

There are five commands: to cut at the open epoch in full, to do so as an increment, to cut late, to cut earlier, and
to start a saver. Only one could ask for an increment. A late cut always saved in full, though input waited for it, and
a new saver inherited its kind from the last, though
[that might no longer fit](bugs/four-of-seven-on-tight-disks-refuse-input.md).

In [the patch](../experiments/one-plan-command.patch), `Plan` says who saves, and how many segments get images. A full
save is a checkpoint with all of them, and is what a saver makes if it cannot extend the chain. `Scheduler::images`
gives that number for every cut that the leader plans.

## Why it is not merged

Two tests that pass without it failed with it, and we did not find out why. One run in eight of
`links_that_all_slow_down_at_once_cause_no_election` failed. The guard on 16 machines gave a worst epoch of 131 ms
against its bound of 130, and 27 ms of computing against 25. The patch also changes a format, and we had not tried it on
the released folders.

## What stays, and why

We meant also to delete the pause, the generations that are started only to save, and `replay_budget`.

- **The pause and those generations** cut at an epoch that has already closed. Undo logs could do that too, but
  [they are absent just when it is needed](increments-on-tight-disks.md#why-there-are-still-several-ways-to-plan-a-checkpoint).
  The pause [no longer holds batches while closes keep coming](bugs/uneven-closes-hold-back-batches.md).
- **The bound on unsaved work** twice held input for 15 s on 16 real machines. They were overloaded, at 1.4 s for each
  second of input. Without the bound a recovery there would pass 30 s.

So saving can still make an epoch late under overload, and the disks' room is still judged in more than one place.
