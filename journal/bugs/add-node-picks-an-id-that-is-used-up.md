# After an addition was cut short and called off, every `add-node` was refused

**Fixed.**

**How it showed.** It was suspected from the code. `add-node` is killed after the cluster has taken the change, and
before it writes `cluster.toml`. The operator calls the addition off. Each later `add-node` then got `409`, and was told
to use the latest configuration, though there was no later one.

**The cause.** A new node's id is its place in the file, and the file never heard that this id had been used.

**The fix.** The status has `next_node_id`. `add-node` first lists as removed each id that the file lacks, and whose
node has left. A file that lacks a present node is still refused.

**The test** is `a_node_can_be_added_after_an_addition_that_the_file_never_recorded_was_called_off`.

**Found in review.** `add-node` and `remove-node` at first required the field, and so failed against nodes of an earlier
build. The test is `the_status_of_an_earlier_build_can_be_read`.

**The cost** is one more field in the status, and one more request. If no node gives a status, the command waits for
that before it asks for the change.
