# A job's panic is the job's failure, not the node's

**Durability and recovery.** Catch a job's panic, try again one epoch at a time, and then halt just before the epoch
that fails.

It costs one generation. If it happens again, the job halts just before that epoch, and the nodes stay up to be told
what to do.

## The problem

One row that panicked a job aborted its node. The next generation replayed the row and aborted the next node, until no
majority was left, and so it went at every start. The same processes hold the ledger, so there was nothing left to ask
what had happened, or to give a new build to. An engine that could not read a batch did record a failure, but that only
changed the text in `status`.

## Where to stop a panic

We argued these, and measured none. In particular we have not measured what unwinding costs the release build.

| Option | Verdict |
|---|---|
| Run the job in a child process | It would also survive a stack overflow or an operator that never returns. But every batch, chunk and look-up would cross a pipe. |
| Drop the row, or move its batch to another epoch | An acknowledged batch never leaves its epoch. |
| Let every panic unwind | A node that has lost its disk thread looks alive, and is not. |
| **Catch panics in the job's code, and abort on any other** | Chosen. A flag on the thread tells the panic hook which kind it has. |

The job's code runs in more places than we first listed: operators, the encodings that a checkpoint uses, answers to
look-ups, the reading of rows, and its own routes and feed. The last three fail only their request. Our own operators
run in the same step as the job's, so a broken invariant there is reported as the job's failure too.

Unwinding drops the capabilities that the operator was holding, and a dropped capability means "finished". So a step
that panics is never counted, and its worker never runs again. Otherwise the epoch could be announced without the row.

## Which epoch failed?

An engine works on several epochs at once, and an operator may hold records of all of them. Blaming the oldest would
halt the job too early, and hand the new build an epoch that the old one could have finished. So a first failure names
only the latest epoch that had been let in. The next generation lets in one epoch at a time up to there, and if it fails
too, its epoch is exact.

That retry is also the recovery that can help, after a garbled packet or a panic that depends on timing. So one rule
covers both, and nobody has to sort failures into passing and lasting ones. A second failure puts up the same
[fence](builds.md) that a job change uses. The generation after it stops short of the epoch, so earlier epochs are
announced and can be read, and the old build can seal a checkpoint for the new one.

We first had every restart of a node try the epoch again. But a retry lifts the fence, and a restart is just what makes
a fence impossible to prove. So trying again is a command, `resume`.

A checkpoint that cannot be loaded used to stop the node. After a job change that would have left no build able to run,
so it is now a failure like any other.

## Loops that never end

A loop that passes its limit panics, and is an ordinary failure. One with no limit looks just like a slow epoch, so the
operator names it with `--give-up`, and the poll protects an epoch that was only slow. An operator that never returns
keeps its thread until its node is killed.

## Evidence

In the simulator a build may panic on one epoch, or never finish it, and any worker may panic once at random. The
checker requires that the operator and the epoch that are reported are the true ones. In 4,000 such seeds the job halted
1,598 times. With the old behaviour planted, in which a failure starts no recovery, 158 of 400 seeds stall.

## What it taught us

"A broken invariant always panics" was a rule for our own code, and we had applied it to our users'. Whatever a row can
cause is input, and input must not take down the thing that would report it.
