# Frozen workers, on a node that has under three, stall every epoch

**Fixed.**

**How it showed.** One of three real nodes had its workers' threads stopped, while its other threads ran on. With one
worker on each node, no epoch was announced in a minute. The epoch came at once when the threads ran again. With four
workers on each node, it was relieved in 5 to 6 s. No answer was wrong, but a majority was sound and the stall did not
end without an operator, which breaks P7 and P30.

**Cause.** The node's heartbeats go on, so it is not dead. Busy workers are held against a node only if it has three or
more, since one hot worker looks the same. [The rule for stragglers](../straggler-rule.md) has no other signal for it.

**What failed.** The node itself noticed that its workers had waited 15 s for a thread, with no step begun or under
way, and then lost them. On three real nodes whose idle threads were stopped, no epoch then waited over 17 s. But a
thread that froze within a step still looked like one long step. And a sound replica on slow processors was dropped 15 s
into a backlog: `--overload --seed 83750165`, one of 600. A busy machine is far likelier than a frozen thread, so we
undid it.

**Fix.** The leader decides, in [its checkups](../checkups.md), and only while an epoch is overdue and a majority's
workers are not stalled. It counts finished steps, so a thread that freezes within one is found too.

**Tests.** `frozen_workers_are_moved_though_their_node_has_under_three`,
`the_frozen_workers_of_a_whole_minority_are_moved_at_once` and `a_job_whose_steps_are_long_is_moved_only_once`.

**Cost.** The epoch waits about 9 s. A job with a step as long as that costs one needless generation, and another when
the node comes back.

**On three real nodes,** with one node's pool of threads stopped, the epoch waited 10 s. Without the fix it had not come
after 60.
