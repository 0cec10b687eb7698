# A restore by time stopped at a leap that had been set back

**Fixed.**

**How it showed.** An independent test of the operator's tools ran `set-time-back` while the store was unreachable.
`form --at` then gave the last epoch before the leap, and lacked every batch since.

**Cause.** The replay stopped at the first epoch that closed after the time that was asked for. Only a prompt backup
after the setting back kept it from meeting the leap.

**Fix.** A replay that stops while a leap is present reads on, until the leap ends or an epoch has closed by that time
again. It then goes through to that epoch. If the archive breaks off first, the restore is refused, and names the exact
time of the epoch before the leap.

**Cost.** A restore to a time soon after a true outage also reads the log
[since the latest backup](an-outage-made-a-later-gap-bar-restores.md). A leap that the ledger has forgotten, and that
`--allow-loss` sets back, still rests on the prompt backup.

**Tests.** `test_a_restore_by_time_passes_a_leap_though_no_backup_has_followed_it`.
