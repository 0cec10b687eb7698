# The Kafka connector skipped the alerts of a restored cluster

**Fixed.** After `form --from` or `salvage`, the connector resumed at the new cluster's open epoch, or after the last
epoch that it had written. But the new cluster closes the epochs after the backup afresh. The alerts of those that
closed before the connector came were never written, and no gap was recorded. Announcements were skipped in the same
way.

The connector now reads its topic backwards, and resumes after the last epoch that has the same chain in the new
cluster. If that cluster has forgotten the epoch to compare, it records a gap. The test is
`test_the_kafka_connector_writes_the_alerts_that_a_restored_cluster_raised_before_it_came`.
