# A restored, salvaged or grown cluster lost the old settings

**Fixed.**

An independent follow-up of suspected losses went by the runbook to the letter. A salvaged manual cluster got a timer,
which announced a half-filled epoch with a false alert. After a salvage, a restore or `grow`, the default `keep` deleted
weeks of alerts.

**Cause.** Those settings were only in the old `cluster.toml`, and `grow` copied its fields one by one.

**Fix.** Each data folder and each store has a copy of `epoch_every`, `keep` and `keep_bytes`, in a file that earlier
releases ignore. `init` notes if nobody chose its timer. `salvage` and `up --from` take the old values in place of
defaults. `form --from` cannot change running nodes, so it refuses and names them. Where there is no copy, the log gives
`keep`, and the timer must be named. `grow` names every field of the configuration.

**Not chosen.** The ledger would be the better place, but that needs a new format. To infer a timer from closing times
would be a guess.

**Cost.** Backups and folders of earlier releases need `--epoch-every`, and their `keep_bytes` is not known.

**Tests.** `test_a_restore_asks_for_the_old_settings_and_resending_gives_the_old_result`,
`test_up_restores_with_the_old_settings`, `test_settings_that_were_never_recorded_must_be_given`,
`test_a_salvage_takes_the_old_settings_and_leaves_a_half_filled_epoch_open` and
`test_grow_keeps_the_settings_and_the_votes`.
