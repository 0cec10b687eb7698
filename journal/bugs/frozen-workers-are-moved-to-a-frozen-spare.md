# Frozen workers are moved to a spare whose threads are frozen too

**Fixed.**

**Found by** the author of [checkups](../checkups.md), by reading.

**How it showed.** The first move came after 9 s, and the second 40 s later.

**Cause.** A checkup asks a node about its workers, and a spare has none. A second stall for one epoch passes for a long
step of the job.

**Fix.** Twice a second, a node without workers wakes one of the threads that would run them. The time for which none
answers counts as a stall, so the spare fails its checkup together with the member.

**Cost.** Two wake-ups a second on an idle node. No message changes.

**Tests.** `frozen_workers_are_not_moved_to_a_node_whose_idle_threads_are_frozen` and
`a_roll_call_is_answered_only_if_a_thread_runs`. We have not frozen a real spare.
