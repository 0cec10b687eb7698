# The Kafka connector refuses a cluster that was restored to before its first record

**Fixed.**

The connector stopped, and said that the cluster had none of what it had fed.

**Cause.** It knew a successor of its cluster only by finding one of its own batches there.

**Fix.** The status gives a `lineage`, which each round records. It is a hash of the secret that a successor already
inherits, so the ledger stores nothing new. A bookmark would not have covered a backup from before the connector began.

**Test.** `test_the_kafka_connector_sends_a_restored_cluster_what_it_lacks_and_nothing_twice[0]`.
