# A job change ended the workers that held the last copy

**Fixed.**

Every fragment was lost, and no node had noticed. The workers still held the data, and would have saved it at the next
close. But `change-job` ended them, and their successors could never read their input. `upgrade` did the same.

**Cause.** A handover ends every generation. It was refused only once a blob had been listed as unreadable, and the
scrub may take five minutes to notice a loss.

**Fix.** The node that is asked commits an empty entry, and has every node that has applied it
[read its fragments back](../../crates/cluster/src/builds/read_back.rs) from the device. The request goes to the ledger
only when each blob has enough fragments that were found sound, which any sound majority can show. A fragment that is
missing is rebuilt, or its blob is listed as unreadable and the request refused. No worker takes part, so a halted job
is replaced as before.

**Test.** `a_job_change_does_not_end_the_workers_that_hold_the_last_copy_though_the_loss_is_not_yet_known`, the stories
in `handovers.rs`, and on real processes `an_upgrade_just_after_every_fragment_was_deleted_loses_nothing` and the one
after it.

**Cost.** A handover begins only once a majority has read its whole share of the data. The old build serves meanwhile.
If that takes over 5 s, the request gets `409 reading-back` and must be repeated, as the commands do. Nodes have two
more messages, and nothing that is stored has changed.

A review found two faults in the commands. They took the refusal, a `503`, for a reason to try other nodes, and said
nothing for two minutes. It is now `409 conflict`. And a client that had missed a probe's answer took its next request
to another node, which started over. It now returns to the node that said `reading-back`.

In 1,500 seeds with `--releases`, none failed before or after.

**What we did not choose.** To fetch every blob to one node would take longer, and prove less: a running node still
reads a deleted file through its open handle, and a damaged one from the page cache, and a handover restarts every node.
To have the old workers save first would need a close, a working job, and room on the disks.

**What no rule can prevent.** The disks of a majority may fail after they have been read back. The new build is another
process, and gets its state only from them, so for some time they hold the only copy, whatever was saved or checked
before. That is so for any restart of every node.
