# A start synced its files one by one

**Fixed.**

**How it showed.** An independent test of the ledger restarted three nodes with 13 segments each, on disks whose syncs
took 1 s. They listened after 34 s, and announced after 53 s.

**Cause.** Opening a folder synced each segment twice, and a dozen other files and folders, one after another.

**Fix.** Those syncs run side by side, 128 at a time. The same nodes listen after 6 s, and announce after 26 s. One
`syncfs` was not tried, since it would also wait for whatever other programs have written to the volume.

**Test.** `reproductions/fixed/a_restart_on_slow_disks_syncs_for_over_30_s.py`.
