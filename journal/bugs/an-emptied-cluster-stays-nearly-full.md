# An emptied cluster stays nearly full

**Open.**

**Found by** an independent test of the limits of memory.

**How it showed.** A node of 768 MiB took 1.875M pairs. With all of them removed, and after a restart, it had 392 MiB,
where a new node has 64. It then took only 1.3M pairs.

**Cause.** Columns never shrink, even in a restore. The forecast counts their free places as state, and prices new rows
on top.

**Not tried.** A checkpoint could leave out a column's free pages. The forecast could take free places off, once it
counts rows and does not only measure the process.

**Test.** `reproductions/open/an_emptied_cluster_stays_nearly_full.py`.
