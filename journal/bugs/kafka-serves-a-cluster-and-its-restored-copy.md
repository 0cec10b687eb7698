# A connector on a restored cluster silenced the live alerts, and made `offsets` wrong

**Fixed.**

**How it showed.** An independent test of other testers' leads pointed a second copy at a drill's cluster. The live
cluster's alert never came, and some of its announcements named records that their epochs lacked.

**Cause.** Each copy took the other's rounds for a new salvage, and their epochs for its own.

**Fix.** Before it moves its log to another cluster, a connector watches `NAME.announcements` for two epochs, and
refuses if the old cluster is still heard there. If the log is moved all the same, the first copy stops and says so.
`offsets` is null at a round of another cluster.

**Test.** `test_one_name_does_not_feed_a_cluster_and_its_restored_copy_at_once`.

**Cost.** The first start after a restore takes 2 to 12 s longer.
