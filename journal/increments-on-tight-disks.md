# Increments on tight disks

**Durability and recovery.** Keep room for an increment where that is less, and save only increments where no full save
fits.

Each disk kept room for a whole checkpoint and the input since. So a state of over half of the disks stopped all input,
and so did a bare majority, each of whose disks must hold half of every write or all of it.

## Decisions

- **A disk keeps the lesser of that room and 15 times the unsaved input.** The main job makes about 11 bytes of changes
  for each byte of input. Input thus gets at least a sixteenth of the free room, and a full save that fitted with that
  much to spare still fits.
- **A full save is still preferred while it has a chance.** We first used increments as soon as a full save looked
  doubtful. On disks of 5 MiB their changes then made a chain of 2.4 MiB from a state of 2.0, and the open epoch no
  longer fitted.
- **An earlier cut keeps its kind.** Otherwise a producer that waits for room before it closes would always get a full
  save.

With 6 MiB on each of three disks, the checkpoint now passes 4.8 MiB before input is refused, through restarts.

Of 2,100 fresh seeds with `--tight-disks`, 500 of them with resizes and releases, one failed. Seed 910099 has an
[open epoch that outgrows the disks](bugs/open-epoch-outgrows-tight-disks.md), and fails without this change too.

## What failed

The first rule for restarting a generation that cannot extend the chain overlooked that a pending increment also makes
it unable to. It started 300 generations in 20 s. The rule now needs no checkpoint to be pending.

At first a bare majority saved increments whenever one fitted. For the main job that would have filled the disks eleven
times as fast as saving nothing, since no images could free the changes. It now needs room for 256 of them. So that job,
on 65 of 128 machines whose disks cannot hold half of its state each, still saves nothing, and `status` warns of it.

## Why there are still several ways to plan a checkpoint

We meant to choose every cut after the fact, from marks in the undo logs at each epoch. That would have replaced the
pause, the late cut, and the generations that are started to cut earlier. But undo logs are dropped during a bulk load
and when memory is short, which is when those cuts are needed.

Either of the two mechanisms alone would be a step back. A new generation can make any cut, but it repeats the long
replay that the cut is meant to spare. The pause costs no replay, but it cannot help once the open epoch has begun, as
when another program fills the disks. So both remain.

A reserve cannot help under a hidden quota, unless it is really allocated. That is not built.
