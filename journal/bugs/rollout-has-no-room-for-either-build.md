# A majority does not recover during a rolling upgrade

**Fixed.**

A review of the journal found it as a caveat, and an independent test of upgrades stalled clusters of one and two nodes.

**Cause.** A generation has one build, so a majority that is split may hold the state in neither half. A trial also
waited for the usual number of nodes, even when nothing else could run.

**Fix.** `upgrade --rolling` refuses unless the state fits on half of a majority, and on what the trial leaves to the
old build. The command judges that, so it guards a cluster of b7f5093d too. A trial that is the only hope runs on as
few nodes as fit.

**Tests.** `test_a_rollout_is_refused_unless_half_of_a_majority_can_hold_the_state`,
`test_a_rollout_is_refused_if_its_trial_needs_every_node` and
`some_build_gets_workers_on_any_majority_if_half_of_it_can_hold_the_state`.

**Cost.** A fuller cluster needs more memory, or the plain `upgrade`. The estimate scales a node's fixed needs too, so
it errs towards refusing. It is made once, so a state that grows during the rollout can still outgrow it.
