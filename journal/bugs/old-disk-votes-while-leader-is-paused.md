# An old disk votes after 2 s, and an acknowledged batch is gone

**Partly fixed.** It is fixed for a restore that makes new files or overwrites the old. For one that leaves no trace
there is no fix.

**How it showed.** Two nodes of three acknowledged a batch. One was put back from a copy, the other was paused, and the
third, which had been down, started. After 2 s the copy presumed itself sound, and elected a log without the batch.

**The cause.** We took a restored folder to be, bit for bit, one that had only crashed. Its contents are, but its files
are not: a copy has another inode or birth time.

**The fix.** The log holds a stamp of its own file and of the folder around it, written before each new file gets its
name. A log with another file's stamp is marked as a copy, in the write that stamps it again, and is a lost disk until
it has applied the record of its start. `vouch` removes the mark. It is a command on a stopped folder, and not a flag of
`node`, because a flag would stay in a unit file and vouch for the next backup too.

**The tests.** `copies.rs` in the ledger's stories and in the server's disk tests, the simulator's fault `Restored`, and
`a_copied_folder_does_not_help_a_stale_node_…` on processes.

**A second reading** found that `cp -a backup/. data` was counted among the restores that leave no trace, though it
cannot put a birth time back. A *witness* beside the log now
[exposes that](folder-overwritten-after-a-burst-votes.md). The tests of the older guards vouch, or give the witness
its old name.

**What it cost.** Copies that leave the rest no majority wait for an operator. That includes a cluster of one, a whole
cluster that is moved at once, and a file system whose inode numbers change. A log with no stamp was at first stamped
and trusted, but [now counts as a copy](salvaged-folder-delivered-twice-votes.md).

**What we tried.** Letting a copy vote once *every* node has replied. A commit is on a majority, so it is certain to be
seen only if the nodes that are no copies meet every majority, and then, for an odd number, they can let the copy back
in anyway. Otherwise the rule is wrong: it lets [a restored founder](restored-founder-forks-the-cluster.md) fork the
cluster. A longer wait only moves the hole.

## What is left cannot be fixed

Assume that (1) a restore leaves everything that the node can read as it once was, which a snapshot of the file system
does; (2) no client or outside service tells the node anything newer; and (3) promise 5 holds for any majority.

Take two runs of nodes A, B and C. In both, C is cut off at time *t*. In the first, A and B crash at *t*; B comes back
later, and A never. In the second, A and B go on to acknowledge a batch; then A falls silent, and B comes back at the
same time as in the first, restored to *t*. By (1) and (2), B and C see the same in both runs. By (3) they go on within
30 s in the first, so they do in the second, without the batch, which neither has. Two nodes of three have then failed
at once. The original of a folder that was copied, and then run, is such a disk too. The test is
`known_bug_a_disk_that_goes_back_without_a_trace_votes_while_every_witness_is_away`.

## The loss is reported

If A returns, it keeps its log and says so, provided that its disk knows that the batch had committed. If A lost power
at the acknowledgement, its disk once did not, and the entry was overwritten in silence. A batch is now acknowledged
only once [a majority has synced its commit](two-resumed-nodes-elect-a-false-entry.md). The test is
`a_last_copy_is_reported_though_its_holder_lost_power_at_the_acknowledgement`.
