# A start synced its files one by one

**Fixed.**

**How it showed.** An independent test of the ledger restarted three nodes with 13 segments each, on disks whose syncs
took 1 s. They listened after 34 s, and announced after 53 s.

**Cause.** Opening a folder synced each segment twice, and a dozen other files and folders, one after another.

**Fix.** Those syncs run side by side, 128 at a time. The same nodes listen after 6 s, and announce after 26 s. One
`syncfs` was not tried, since it would also wait for whatever other programs have written to the volume.

**It came back.** On a busy machine the script failed three runs of three, at 31 to 32 s. A trace showed 23 syncs in a
row, six of them before the node listened. Two of those six repeated earlier ones, and are gone. The harness was wrong
too: it counted 200 naps of 5 ms as a second, which a busy machine stretched to 1.2 to 1.5 s. It now reads the clock.
With both changes, the nodes listen after 4 s and announce after 23 to 25 s, at a load average of 150. That costs
nothing.

**Test.** `reproductions/fixed/a_restart_on_slow_disks_syncs_for_over_30_s.py`.
