# Each output spends all of `keep_bytes`

**Fixed.**

**Found by** an independent test of other jobs.

**How it showed.** With 16 outputs and 200 kB of rows, a node of 512 MiB refused input from about epoch 950 on.

**Cause.** Each history compared its own bytes with the worker's whole allowance.

**Fix.** They share it, and the largest give way first. The allowance also halves after each epoch in which memory is
nearly full.

**Cost.** A job with several busy outputs, or a nearly full cluster, keeps fewer of the epochs that are not promised.

**Test.** `a_workers_histories_share_one_allowance_and_the_largest_give_way`. The finder's script now has all its 2,500
epochs taken, in 301 MiB.
