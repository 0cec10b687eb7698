# After a plain upgrade, nodes were ready before they had replayed anything

**Fixed.**

**How it showed.** In an independent test of the operator's tools, `/readyz` was `200` on every node 0.6 s after the
new build started. It was still on trial, and answered its first look-up after 3.3 s, or 20 s with a longer replay.

**Cause.** A node waits for no replay while there is a fence, since a halted job may never finish one. But a trial has a
fence too.

**Fix.** A node begins to follow its comeback only once its build is the cluster's, and is not on trial.

**Cost.** After a plain upgrade, readiness takes as long as after any restart of all the nodes.

**Test.** `after_a_plain_upgrade_no_node_is_ready_until_the_trial_has_passed`.
