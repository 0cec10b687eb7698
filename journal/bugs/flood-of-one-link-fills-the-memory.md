# A flood of changes to one link fills a node with history, and stops input

**Fixed.**

**Found by** the script `many_cores_make_a_small_node_refuse_input.py`, in a build with
[a change that we took back](one-link-waited-for-the-close.md).

**How it showed.** In 4 runs of 10, three nodes of 1 GiB refused input from about epoch 22 on. The producer closes an
epoch only once its input is in, so that lasted.

**Cause.** We had suspected the forecast, and then the allocator. But a heap profile of the node that refused had 327
MiB live, of which 289 were journals. The log of links had every change of the last 20 epochs, which are promised. Each
end of the flooded link took 145 MiB, and the runs that stalled had both on one node.

**Fix.** When a log is filed with more changes than a quarter of its block's weight, those to the same end are added up,
as far as a byte holds them. The format is as it was. With that change back in, 9 runs of 9 passed.

**Cost.** Such a log takes one more pass after the close. We did not time it.

**Test.** `a_flood_of_changes_to_one_link_is_filed_as_their_sum`.
