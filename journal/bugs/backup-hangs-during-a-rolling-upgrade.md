# A backup to a new folder hung during a rolling upgrade

**Fixed.**

**How it showed.** An independent test of upgrades backed up to a new `file://` folder while one node of three ran the
new build, and two ran release b7f5093d. The command had not ended after 60 s.

**Cause.** The release's nodes [sign no folder](a-backup-on-a-bare-mount-point-succeeded.md). The new node therefore
waited for a finished backup there, which needed its own share.

**Fix.** In format 16, a folder counts once it has anything but signatures. Only a node of the release can have put that
there.

**Test.** `reproductions/fixed/backup_hangs_during_a_rolling_upgrade.py`, which needs the release's program.

**Cost.** Until the upgrade has finished, one old node's word is enough. If no old node has a share of the backup, it
still waits for most nodes to be upgraded.

**Since.** `upgrade --rolling` [refuses that release](../old-programs.md), so the fix and the script have been deleted.
