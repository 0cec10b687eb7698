# A follower refuses input for a checkpoint that nobody plans

**Fixed.** No release had it. It came with [the fix to the limit's gaps](limit-on-unsaved-work-had-gaps.md).

**Found by** an independent test of recovery.

**How it showed.** On five nodes with manual epochs, one follower's worker was held for 19 s. Three epochs were then
announced on time. From then on that follower answered every batch with 429, and no checkpoint was planned.

**Cause.** A follower prices unsaved work by its own workers, and the leader by the average of all. The follower found
itself at the limit, let in two more epochs, and stopped input until the next seal. The leader saw no need for one.

There was a sibling. A replay can lower a node's estimate after it has stopped input. If that node then led, it
refused input for the whole cluster, and still found no checkpoint due.

**Fix.** Only a node that can plan a checkpoint waits for one that is not being saved. Followers go by the leader's
news until then. A leader that has stopped input always finds a checkpoint due.

**Not chosen.** Heartbeats could report a follower's limit. That changes the protocol, and lets one stalled worker
call for a save.

**Tests.** `a_follower_does_not_wait_for_a_checkpoint_that_the_leader_has_no_reason_to_plan` and
`a_leader_that_has_stopped_input_plans_a_checkpoint_though_a_replay_has_lowered_its_estimate`.

**Cost.** At the limit, with no save under way, followers stop input one heartbeat after the leader does. A follower
whose own estimate is over the limit still refuses input while the next checkpoint is being saved.
