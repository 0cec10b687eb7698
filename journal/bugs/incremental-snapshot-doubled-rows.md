# An incremental snapshot doubled every row

**Fixed.**

**How it showed.** An independent test of the Kafka connector asked a real Debezium for an incremental snapshot of
PostgreSQL. Once the table was emptied, all its links remained. A second snapshot of a table of unlinks cleared the
links made since.

**Cause.** Those rows have no position in the log, so they were not checked. A snapshot was also taken to be harmless
for any input without `delta`.

**Fix.** An incremental snapshot needs no position to stop the connector. Only inputs whose rows set a key take a second
snapshot.

**Test.** `test_an_incremental_snapshot_stops_though_it_has_no_position`.
