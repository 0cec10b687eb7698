# A restore of many small batches outgrew the memory

**Fixed** for archives that this release writes.

An independent test of the operator's tools sent 500,000 batches of one row to a node of 384 MiB, in six minutes. It
peaked at 240 MiB, but the node that restored its archive took 470.

**Cause.** A restore has a record of every batch since the backup in each node's memory, at about 750 bytes each. Only
time made a backup due.

**Fix.** A backup is also due once those records would take a quarter of a node's budget (`archive/tail.rs`).

The restore now takes 230 to 260 MiB.

**Tests.** `a_long_tail_makes_a_backup_due_until_one_has_finished`, and
`reproductions/fixed/restore_of_many_small_batches_outgrows_the_memory.py`, which takes minutes and so runs only when
named.

**Cost.** More backups, where small nodes take many batches. The count is not in the ledger, so if every node restarts,
it begins again from the epochs that are retained. The restore itself takes what it did: a long tail that an earlier
release wrote, or that grew while backups failed, needs larger nodes.
