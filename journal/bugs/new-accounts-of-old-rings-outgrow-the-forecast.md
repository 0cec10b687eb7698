# Many new accounts that are linked to old ones take a node past its memory

**Fixed.**

**Found by** our own script that fills small nodes, which peaked at 510 to 514 of 512 MiB. We first blamed the price of
ignoring an account.

**How it showed.** With plain `links` alone. On one node with four workers, these were the MiB before the last close,
and at its peak. The last release gave much the same in the second row.

| New customers in each epoch | Linked to | Before | Peak |
|---|---|--:|--:|
| 1,200,000 | One device | 309 | 344 |
| 400,000, then 400,000 | One device | 300 | 969 |
| 20,000, then 1,200,000 | One device | 325 | 1,292 |
| 400,000, then 400,000 | 1,000 merchants | 285 | 664 |
| 400,000, then 400,000 | 400,000 devices | 351 | 689 |

**Cause.** Within their epoch, new accounts merge only with each other. So each that hangs on an old ring is solved as a
segment of its own. A heap profile put most of that in the forest, the plans of probes, cached summaries and the
journal. None of it exists before the close, when the forecast measures. This is probably also much of why
[a load in slices](../load.md) needs more memory than one epoch.

**Fix.** The job reserves for them. There are no more of them than new accounts, or than link ends which belong to old
ones, and each worker counts both as it applies changes.

**Cost.** Such an epoch is refused sooner, and must be closed. A step that applies changes takes one more lock, which is
seldom contended.

**Test.** `new_accounts_reserve_for_being_solved_only_if_they_are_linked_to_old_ones`, and
`reproductions/fixed/acknowledged_rows_take_a_node_past_its_memory.py`.
