# A salvaged folder that was copied to its node a second time voted as an old disk

**Fixed.**

A node of a salvaged cluster had taken batches, and was then given its folder from the salvage again, by a plain copy.
With the other holder away, an acknowledged batch was lost, and its epoch announced without it.

**Cause.** A salvage left its folders without a stamp, so that they could be copied to their hosts. Every copy therefore
passed for the original.

**Fix.** They are stamped like any other, and the exception is gone. A copy does not vote until it has caught up, or is
vouched for. One that is given to another node was always refused, by its `owner` file.

**Test.** `each_delivery_of_a_salvaged_folder_is_a_copy_until_it_is_vouched_for`.

**The original still voted,** as a check from outside then showed. It was renamed into place after its copy had run, and
lost a batch in the same way. A folder that is made for another host is now marked as a copy from the first:
`a_salvaged_folder_that_was_made_for_another_host_has_no_vote_where_it_was_left`. One for a cluster on this machine is
meant to run where it is. If its node is run on a copy instead, the original is
[an old disk without a trace](old-disk-votes-while-leader-is-paused.md), since nothing in it has changed.

**Cost.** One more step for the operator: `vouch` on each host, before the first start. Without it the nodes wait, and
say so. Vouching for a second copy is as wrong as vouching for any backup.
