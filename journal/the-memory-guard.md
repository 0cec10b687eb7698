# Holding the workers at the ceiling

**The real machine.** At 95% of its budget a node takes no step and restores no chunk. The job fails only if the process
then stops shrinking.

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

The job fails after 3 s in which no step was allowed and the process did not shrink by 1 MiB. It is tried once more, and
then halts, as after a panic. But while another replica has got further, the failure never counts as repeated, so one
node's lack of memory does not halt a cluster that could go on.

## Limits

A halt is no answer to a forecast that is too low, since announcements stop. One step, or the chunks in hand, can still
take the last 5%. A replica that cannot fit keeps restoring and failing beside the one that can.

Where nothing enforces the budget, a rings job that used to pass it and finish now halts.
