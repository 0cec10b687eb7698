# Changing the number of workers doubled a Kafka topic

**Fixed.**

**How it showed.** An independent test of the Kafka connector followed the manual's steps, and then the connector's
advice to give a new `--name`. A removed link stayed.

**Cause.** A new name always began at the earliest record.

**Fix.** `--continue-from` takes today's progress too, and the error and the manual name it.

**Test.** `test_a_cluster_that_was_loaded_with_exports_gets_only_the_later_records`.
