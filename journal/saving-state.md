# Saving state while the job runs

**Progress and the engine.** Cut a checkpoint by changing one number, and copy a key only when it is about to change.

A checkpoint is cut by changing one number, and a key is copied only if it is about to change before it has been saved.

## The problem

At the target size the main job's state is about 40 GB when encoded, and saving it takes tens of seconds. Naiad stopped
the world to do that, and reported epochs delayed by up to 10 s. We have 300 ms. So the state must be saved as it was at
one epoch while some thirty later epochs change it.

## The options

These were weighed by arithmetic. We built only the last.

| Option | What it costs |
|---|---|
| Copy a worker's state at the cut, and save the copy | Twice the memory, and a pause. A worker holds about 100 MB, and a machine has several. |
| Fork the process | The kernel copies a 4 KiB page for each changed account. An epoch touches 1% of accounts at random, and a page holds about 60, so half the pages go in the first epoch. It also cannot run in the simulator. |
| Copy a segment of the table when it is first changed | The same, but worse: every segment is touched in the first epoch. |
| Keep old versions of every value, as an LSM tree or an arrangement does | Every look-up pays, all the time. Differential-dataflow needed 510 to 641 bytes a link. |
| **Copy a key when it is first changed** | Nothing between checkpoints. During one, a set of the keys that changed, which is 1% more for each epoch, and is dropped segment by segment as saving passes. |

## How the cut is made

Locking every map of every worker at the cut would put the slowest look-up on the path of an announcement. Instead the
engine stores the epoch's number in one atomic, and each map notices when it is next locked. That is sound only because
no operator can be running then: the epoch is complete, and the next is held back until the number is stored
([times-and-scopes.md](times-and-scopes.md)).

## What it asks of a job

A value is encoded whole when it changes during a checkpoint, so values must be small. The hot account's 5M links under
one key would be a 50 MB copy in the middle of an epoch. The rings job keeps them in pages.

## What was set aside piled up

A worker's states were saved in turn, and each handed over what it had set aside only when its turn came, in one buffer
that grew by doubling. At scale 0.125 a node grew by 0.8 GiB during a checkpoint. Now every chunk begins with what any
state has set aside, which is kept in blocks of 64 KiB.

The sets of changed keys became one bit for each entry, which says that the checkpoint is still owed it. That saves a
hash look-up for each change and each entry saved, and lets saving stop in the middle of a segment, so it holds the lock
for 64 KiB and not for 50,000 accounts. We did not time this apart from [other changes](rings-tail.md). It is not enough
where saving is slower than the changes: see [rings-state](rings-state.md#where-the-memory-goes).

## What we saw

On 16 machines of 4 cores at scale 0.125, a checkpoint of 5.1 GB was being saved during the first 18 or so of 30
`payments` epochs. The slowest of those took 141 ms, and the slowest of the rest 145 ms.
[checkpoints.md](checkpoints.md) says when checkpoints are taken, and how their traffic keeps out of the way.
