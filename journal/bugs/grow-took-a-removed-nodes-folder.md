# `grow` took a removed node's folder, and lost acknowledged batches

**Fixed.**

An independent test of upgrades and resizing shrank three nodes to one, and named the wrong folder. The new cluster
lacked 3 of 6 batches.

**Cause.** It checked only that the log ends with one voter, as a removed node's does too.

**Fix.** The folder's own node must be that voter.

**Tests.** `test_grow_refuses_the_folder_of_a_node_that_was_removed`.
