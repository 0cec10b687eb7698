# An expired event stopped the connector within a statement

**Fixed.**

**How it showed.** An independent test of the Kafka connector restarted it in the middle of a bulk insert, after the
topic's oldest event had expired. It stopped for good.

**Cause.** Once any remembered event had expired, all events up to the latest counted as forgotten.

**Fix.** The expired events are taken to have committed no later than the first that is read back.

**Test.** `reproductions/fixed/debezium_restart_within_a_bulk_insert_stops_for_good.py`.
