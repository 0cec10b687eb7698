# `remove-node` was refused just after a restart, though every node was up

**Fixed.** The command now asks a second time, as `add-node` already did.

A Kafka test restarts all three nodes, and at once removes one. In one run the node that was asked had yet to hear that
another was up, which it learned some tens of milliseconds later. So it said that no majority would remain. Nothing was
changed or lost. That test is unchanged. `test_a_refused_removal_is_believed_only_the_second_time` forces the race.
