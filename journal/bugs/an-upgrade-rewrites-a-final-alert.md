# An upgrade from release b7f5093d rewrites a final alert

**Open.**

An independent test of upgrades read the alert of a ring with 1,100 flags before and after the upgrade. Its
`flagged_members`, which is cut to 1,000, had changed under the same chain. Both lists hold only flagged members.

**Cause.** The release keeps the smallest accounts, and today's build first keeps the newly flagged. The new build makes
the alerts of every epoch since the checkpoint again, and its trial compares only digests.

**What we weighed.** None of these was built.

- To cut as the release did would again hide newly flagged accounts, in every later epoch.
- To refuse the alerts of those epochs would lose them for a reader that is behind.
- The job could cut each epoch by the rule under which it was announced. That is the fix. The ledger must record the
  first epoch of the new rule, and the engine must pass it to the job, which is now told only an epoch's time.

**Test.** [The script](../../reproductions/open/an_upgrade_rewrites_a_final_alert.py) shows it.
