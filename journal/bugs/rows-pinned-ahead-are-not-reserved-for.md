# Rows of `ignored` that are pinned ahead kill the nodes

**Fixed.**

**Found by** an independent test of [the reserves](../reserving-for-the-stages.md).

**How it showed.** A node took 20 such rows for a later epoch, where it took five for the open one.

**Cause.** The rows that the job reserves for were counted only through the open epoch.

**Fix.** Later epochs count too.

**Cost.** Such rows leave less room for the open epoch.

**Test.** `rows_that_are_pinned_ahead_are_reserved_for_together`.
