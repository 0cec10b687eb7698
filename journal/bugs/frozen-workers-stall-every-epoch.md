# Frozen workers, on a node that has under three, stall every epoch

**Open.**

**How it showed.** One of three real nodes had its workers' threads stopped, while its other threads ran on. With one
worker on each node, no epoch was announced in a minute. The epoch came at once when the threads ran again. With four
workers on each node, it was relieved in 5 to 6 s. No answer was wrong, but a majority was sound and the stall did not
end without an operator, which breaks P7 and P30.

**Cause.** The node's heartbeats go on, so it is not dead. Busy workers are held against a node only if it has three or
more, since one hot worker looks the same. [The rule for stragglers](../straggler-rule.md) has no other signal for it.

**What we tried.** The node itself noticed that its workers had waited 15 s for a thread, with no step begun or under
way, and then lost them. On three real nodes whose idle threads were stopped, no epoch then waited over 17 s. But a
thread that froze within a step still looked like one long step. And a sound replica on slow processors was dropped 15 s
into a backlog: `--overload --seed 83750165`, one of 600. A busy machine is far likelier than a frozen thread, so we
undid it.

**Not built.** A patience that doubles at each try must restart every step that is longer than the first patience, at up
to three times its cost. The threads' processor time would tell a frozen step from a long one, but a step that sleeps or
waits gets none either, and would be restarted for ever.

**Test.** `known_bug_frozen_workers_on_a_node_that_has_under_three_stall_every_epoch`
