# Holding the workers at the ceiling

**The real machine.** At 95% of its budget a node takes no step and restores no chunk. If the process then stops
shrinking, the cluster does without that node, or else halts the job.

## The problem

Memory was defended only by the forecast. A job that reserved nothing was failed if three measurements, 100 ms apart,
showed it about to run out. The rings job was exempt, so each miss of its forecast killed a node at every replay.

## Options

| Option | Verdict |
|---|---|
| Delete the exemption | That rule trips from 75%, by a pace. The rings job may plan for 90%, so it would halt needlessly. And to fail an engine stopped no worker: they ran on until the ledger had answered. |
| Fail at once at 95% | Free memory, a save, slow readers, cold state on its way to the disk, or the last generation's state can all take a node there for a moment. The last would turn every first failure into a second. |
| A thread that watches | On a busy machine it may not run while the workers do. |
| Refuse in the allocator | An allocator can only abort, or block a thread that holds locks. |
| **Ask before each step, hold, and fail if that does not help** | Chosen. |

## How it works

Each thread of the pool asks before a step, and each restore before a chunk. The size is read at most once a
millisecond, which takes 4 µs. A held thread gives back its free memory, and the node refuses long reads. Undo logs and
unpromised history have begun to give way at 70 to 75%.

A chunk also needs 32 MiB of the budget free, or an eighth on a small node, for each that is being restored.

The engine fails after 3 s in which no step was allowed and the process did not shrink by 1 MiB. That is first taken for
the node's fault: its heartbeat says so, and the leader does without it, as for a node that is too slow. It counts as
the job's failure only if no majority would be left, or if that was tried for the last generation. The job is then tried
once more, and halts, as after a panic. It never halts for this while another replica goes on.

## What failed

At first every lack of memory was the job's failure. One node of three, restarted with too small a budget, then halted a
cluster that would have survived its death. And that node reached 268 of 256 MiB, since a chunk had begun just under the
ceiling. It now peaks at 232 to 247.

## Cost

In a profile of `team` on one node, reading the size took 0.03% of the samples. All reading of clocks took under 0.8%,
and that includes the pool's own.

## Limits

A halt is no answer to a forecast that is too low, since announcements stop. One step can still take the last 5%: a
large repair took a node of 1,024 MiB to 1,021. A node that cannot fit is tried again after ever longer waits, and each
try pauses a lone replica.

Where nothing enforces the budget, a rings job that used to pass it and finish now halts.
