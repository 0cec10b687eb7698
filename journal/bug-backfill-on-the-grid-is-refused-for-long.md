# On the grid, a bare majority refuses the end of a backfill for over 30 s

**Open.**

**How it showed,** in the simulator only, with `--overload --sparse --machines 9 --batch-kib 512`, which keeps a small
cluster to the grid of one of over 128. With four of nine machines left broken, the backfill's last batches were still
being refused 30 s after the faults had stopped. That was 1 seed in 294, and 2 once entries had to be
[final](bug-two-resumed-nodes-elect-a-false-entry.md): 89000181 and 89000220. No acknowledged batch was seen to be lost.

**The cause** is not known, and no fix has been tried.

**The test** is `known_bug_on_the_grid_a_bare_majority_refuses_a_backfill_for_over_30_s`.
