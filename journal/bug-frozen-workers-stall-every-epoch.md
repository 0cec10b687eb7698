# Frozen workers, on a node that has under three, stall every epoch

**Open.**

**How it showed.** One of three real nodes had its workers' threads stopped, while its other threads ran on. With one
worker on each node, no epoch was announced in a minute. The epoch came at once when the threads ran again. With four
workers on each node, it was relieved in 5 to 6 s. No answer was wrong, but a majority was sound and the stall did not
end without an operator, which breaks P7 and P30.

**Cause.** The node's heartbeats go on, so it is not dead. Busy workers are held against a node only if it has three or
more, since one hot worker looks the same. [The rule for stragglers](straggler-rule.md) has no other signal for it.

**Not tried.** To relieve such a node after a fixed time would restart one long step of the job for ever. A patience
that doubles at each try would let that step end, at up to three times its cost. Or the node could report workers that
hold a step and yet get no processor time, which one long step does not look like.

**Test.** `known_bug_frozen_workers_on_a_node_that_has_under_three_stall_every_epoch`
