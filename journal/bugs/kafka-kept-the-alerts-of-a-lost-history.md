# The alerts of a lost history stood in Kafka

**Fixed.**

**How it showed.** The manual admitted it. After a restore or a salvage, the topics still held the alerts and
announcements of epochs that the new cluster lacked, and nothing told a reader that those no longer held.

**Cause.** The connector [found where the two histories part](kafka-skips-alerts-of-a-restored-cluster.md), but used
that only to resume.

**Fix.** Kafka cannot delete a topic's last records. So the new cluster's first announcement has `withdrawn`, and so
does a record in its first transaction of alerts. That record has a `gap` too, at which existing readers list the
flagged rings again.

A second restore, from a later backup of the first cluster, would have resumed after epochs that the first restore had
withdrawn. The search now passes over those, so they are published again.

**Cost.** One more record. A reader learns nothing until the connector has filled the new cluster, and an epoch is
announced.

**Test.** `test_each_restore_withdraws_the_alerts_and_announcements_that_its_history_lacks`.
