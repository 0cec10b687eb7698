# On the grid, a backfill sends more than its budget

**Open.**

**How it showed,** in the simulator only, with `--overload --sparse`, which keeps a small cluster to the grid of one of
over 128. Three of 300 seeds (88000160, 88000293 and 88000300) fail as `waste`. They are stopped once their messages
come to 155 to 161% of the bytes that are needed, where about 150% are allowed. What is needed already
[counts a relayed byte twice](finite-resources.md).

**The test** is `known_bug_on_the_grid_a_backfill_through_every_node_sends_more_than_its_budget`. Any change to the
ledger deals the seeds afresh, so it fixes a load under which many fail, and stops at the first. Four machines with
links of 10 Mbit/s are sent 18 MiB, in nine batches at once, spread over all of them. Of 24 seeds, 6 fail. Without the
grid none does, and the worst sends 119% of what it needs.

**The cause** has not been settled, and no fix has been tried. To try first: count the fragments that are sent a second
time, since a sender [goes round a relay](overlay.md) whose receipt is late, and a full link may make it so.
