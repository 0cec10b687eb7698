# Keeping stored data readable

**Durability and recovery.** A build reads every earlier format, and a command in the log raises the format once the
build has passed its trial.

## The problem

Three numbers were raised by hand, no test pinned any bytes, and a build refused every folder of another format. Commit
edfac79 also refuses to hand over to a build that names another format. Worse, it takes a snapshot that it cannot decode
for damage, and quarantines the log. So new bytes under the old number would have made a rollback look like the loss of
every disk.

## When the format rises

| Option | Why not, or why |
|---|---|
| Mark the folder when a new build opens it | Simplest, but a failed trial could not go back, and nor could a node that was started by mistake. Not built. |
| Trailing sections, left out while empty | Every part of the state would need a writer for the old layout too. Not built. |
| A command raises it, and no snapshot is taken until then | Chosen. Only readers of old layouts are kept. The cost is that a trial must work with the old commands, and that the log is not trimmed during one. |

The command that passes a trial is new itself, and so is let through. If a `resume` overtakes it, the cluster goes back
to a build that can no longer open it. `node --upgrade` is the way on from there.

The new program's `upgrade` asks the cluster for its format, and names that one if it can open it. So edfac79 accepts it
unchanged. In three rehearsals on three local nodes, with one producer sending throughout, every batch was applied once,
and the longest waits were 5.8, 6.7 and 5.5 s. Five seconds of that is the old nodes' wait before they stop. After a
trial that was made to fail, edfac79 opened the folders and announced the next epoch.

At first a leader proposed the raise at any heartbeat, even while the nodes were still starting. The story
`a_node_stays_ready_through_any_number_of_split_votes_but_not_once_it_is_cut_off` then failed: a survivor was unready at
12.7 s. A leader now waits until it is ready, and before that the raise only rides on other requests. The story passes
again. Why the earlier proposal mattered to it was not traced.

## Pins

Samples that are written by hand miss new variants. The tests instead feed a type's decoder made-up bytes, and try every
value of each byte that may be a tag. The files of format 15 were also generated from edfac79's own source, and are
equal byte for byte. They missed that a generation's plan is stored too, as bytes: the migration's first run found that.

## Format 11

Its commands mean other things, and its announcements are not in the ledger. To replay its log here would take a copy of
its state machine, 2,400 lines. Its own `salvage` does that replay and leaves a single snapshot, so the migration
converts only that. The price is that the operator needs the old program.

Its hash of a producer's name cannot be turned into the new one. A node could look every name up under both, but that
would keep a hash with easy collisions for good. The operator gives the names instead.
