# Frozen workers, on a node that has under three, stall every epoch

**Partly fixed.** A thread that freezes within a step still does.

**How it showed.** One of three real nodes had its workers' threads stopped, while its other threads ran on. With one
worker on each node, no epoch was announced in a minute. The epoch came at once when the threads ran again. With four
workers on each node, it was relieved in 5 to 6 s. No answer was wrong, but a majority was sound and the stall did not
end without an operator, which breaks P7 and P30.

**Cause.** The node's heartbeats go on, so it is not dead. Busy workers are held against a node only if it has three or
more, since one hot worker looks the same. [The rule for stragglers](straggler-rule.md) had no other signal for it.

**Fix.** The node itself [notices](../crates/cluster/src/health/frozen.rs) that its workers have waited 15 s for a
thread, with no step begun or under way. No long step looks like that. One that is left from an ended generation would,
so nothing counts until that is over. The node reports 100% of its processor time as stolen, which it otherwise never
does, so the heartbeat's format is unchanged. It then loses its workers like a member that cannot save: only if the rest
are a majority, and also during a replay, which is where it freezes when it is tried again. But it keeps them while they
may hold the last copy of any data.

**Tests,** in the cluster's `stragglers.rs`: `frozen_workers_on_a_node_that_has_under_three_stall_no_epoch_for_good`,
and the four that follow it. On three real nodes, with a follower's or the leader's idle threads stopped, no epoch then
waited over 17 s.

**Cost.** Without workers such a node looks well. So it is tried again after 40 s and then every five minutes, and each
try stalls its replica for 15 s and a recovery. A machine that is so busy that its workers get no thread for 15 s loses
them too.

**Still open.** A thread that freezes within a step looks just like one long step, and the busier a node is, the
likelier that case. Its test is `known_bug_a_thread_that_freezes_within_a_step_stalls_every_epoch`. Two remedies were
weighed, and not built. A patience that doubles at each try must restart every step that is longer than the first
patience, at up to three times its cost. The threads' processor time would tell the two apart, but a step that sleeps or
waits gets none either, and would be restarted for ever.
