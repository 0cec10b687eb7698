# A jump of the clock made the archive delete itself

**Fixed.**

An independent test of backups put a lone node a year ahead for five seconds. Every later backup then deleted all the
archive before it, and `status` said nothing.

**Cause.** Age was counted from the backup with the latest time of day.

**Fix.** Age is counted from the last backup in the log, and the ledger's ticks must agree that `keep` has passed. Ticks
alone were considered, but nothing promises that they never run fast.

**Cost.** Time in which the cluster had no leader does not count, so files stay that much longer. Expiry reads a few
more manifests.

**Tests.** `test_a_clock_that_jumps_expires_nothing`.
