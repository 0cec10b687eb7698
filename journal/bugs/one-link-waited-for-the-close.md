# A flood of changes to one link waits for the close

**Open.** It only costs time, and our fix caused a stall.

**How it showed.** `one-pair` took 36 ms at the median, where the last release took 12.

**Cause.** Deputies hold a flooding account's ends until it has been spread, which is after the close. All of one link's
ends went to one deputy, which held all but the first 4,096. But no spreading can divide a link, so one worker then
applied them all. An owner did the same from 32,768 on.

**Tried, and taken back.** In 137cf633 both counted each link in their sample once, which restored the latency. But
`many_cores_make_a_small_node_refuse_input.py`, which sends this shape to nodes of 1 GiB, then stalled in 5 runs of 18.
The forecast of memory stayed over its limit, at about epoch 22. Without that commit, 16 runs of 16 passed on the same
busy machine. We suspected the forecast, but the cause was [the flood's history](flood-of-one-link-fills-the-memory.md),
which is fixed. We have not timed the change again, so it stays out. `experiments/rings/apply-a-flood-at-once.patch` has
the code and its test.

The forecast does multiply any growth of an open epoch, so a producer that closes only once its input is in can wait
until somebody else does. Its `429` says to close. A checkpoint cannot end that, since it is cut at a close.
`known_bug_growth_that_a_close_would_not_multiply_can_refuse_the_rest_of_its_epoch` shows it. We found no
fix for that. A node sees only that its process has grown, and a job that grows so before a close may triple it after.
To take that job's rows would kill the node at every replay. Undo logs, which the test's growth stands for, are already
dropped when the forecast reaches its limit.
