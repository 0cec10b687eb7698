# The simulator timed a recovery from before a flawed upgrade took effect

**Fixed.**

**How it showed.** At `da3ce09`, 2 of 10,000 fresh seeds "waited in vain" for an epoch to be read: 27032629 and
27036774.

**The cause.** The test was wrong. A flawed job is a fault, so the 30 s begin once a sound build runs. In both seeds the
operator had asked for an upgrade to a flawed build, had got no answer, and stopped asking when the faults ended. No
node had applied it, so the build passed for sound, and the clock started. The next leader then applied the upgrade, as
it may any request in doubt. The operator had to replace that build, so the 30 s held two handovers, in each of which
every node of a bare majority restarted. From the end of the flawed build, the seeds needed 11.6 s and 10.7 s.

It is older than [final entries](two-resumed-nodes-elect-a-false-entry.md), which leave a request in doubt for one
commit longer. In the first seed the upgrade had committed and was not final. In the second it had not committed. At
`6042678`, before them, the first test below fails with the old deadline. So did 1 of 4,000 seeds with `--releases`,
27003125, in which the late upgrade failed its trial and was undone.

**The fix.** If an upgrade that the operator has abandoned brings in a build that is flawed or fails its trial, the 30 s
count from when that was last the current one. Its cure must come within the same 120 s of the healing as any other.
Every other run keeps its deadline, no run's events change before it, and the product is unchanged. Both seeds pass at
`da3ce09` with this. The tests are `a_flawed_upgrade_that_takes_effect_after_the_healing_is_the_last_fault` and
`an_upgrade_that_fails_its_trial_after_the_healing_is_the_last_fault`.

**What was not done.** Waiting for requests in doubt to settle before starting the clock would leave the election out of
the 30 s. Each handover also spends up to 5 s with nodes of the old build that only vote. Stopping them sooner might
have got these seeds through, but nothing promises two handovers in 30 s.
