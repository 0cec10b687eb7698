# An upgrade from release b7f5093d rewrote a final alert

**Fixed.**

An independent test of upgrades read the alert of a ring with 1,100 flags before and after the upgrade. Its
`flagged_members`, which is cut to 1,000, had changed under the same chain. Both lists hold only flagged members.

**Cause.** The release keeps the smallest accounts, and today's build first keeps the newly flagged. The new build makes
the alerts of every epoch since the checkpoint again, and its trial compares only digests.

**Fix.** The ledger records which epoch was open when format 17 began. A job asks for an epoch's format with
`Scope::has_format`, as it asks for its time, and a guess of a close is checked against both. The rings job makes the
alerts of an epoch of format 16 as the release did.

**Not chosen.** To cut as the release did for ever would again hide newly flagged accounts. To refuse the alerts of
those epochs would lose them for a reader that is behind.

**Cost.** Twelve bytes in the ledger's state for each format. In a rolling upgrade, alerts are cut the old way until the
last node has the new build.

**Tests.** `alerts_tell_of_new_and_cleared_flags_only_in_epochs_that_no_earlier_release_has_announced`,
`an_epoch_keeps_the_format_in_which_it_closed`, and
[the script](../../reproductions/fixed/an_upgrade_rewrites_a_final_alert.py), which needs the release's program.
