# One batch of repeated hub limits took a node past its budget

**Fixed.**

**Found by** an independent test of large input.

**How it showed.** A batch of 2.4 MB said `*,500` 400,000 times. With 92 workers it killed a node of 1 GiB, and again in
the replay.

**Cause.** Every worker got a copy of every row, and read them all again whenever a batch was priced.

**Fix.** Only the greatest row of each kind can matter, so only those are copied, with the number of rows that they
stand for. A batch on offer is read once.

**Test.** [A script](../../reproductions/fixed/hub_limits_rows_pass_the_budget.py).
