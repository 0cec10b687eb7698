# The old program's plain `upgrade` reported success during a rollout

**Fixed.**

**How it showed.** An independent test of upgrades ran it to go back. It said that the other build's nodes would stop.
None did, and the new build took over.

**Cause.** The ledger grants a request for the current build as a repeat.

**Fix.** The command refuses while a rollout is leaving its build, and names `resume`.

**Cost.** None.

**Test.** `test_the_current_builds_plain_upgrade_is_refused_during_a_rollout`.
