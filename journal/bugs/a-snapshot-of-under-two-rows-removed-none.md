# A snapshot of a table with under two rows removed no row

**Fixed.**

**How it showed.** A review of the known issues. A snapshot that was taken to repair the links left them as they were.

**Cause.** A snapshot's last row removes the rows that it lacks. An empty table has no row. And if a table of one row
comes first among several, Debezium marks that row only as the first.

**Fix.** A real Debezium was run with all its reports turned on, by `experiments/debezium-two-histories.py`. Only its
notification shows the empty table, with `total_rows_scanned` and a time by the clock that stamps the changes. So the
connector now requires notifications, and removes the rows that Debezium read before that time. A round records the
notifications that it has followed, so a restored cluster gets the same batch. If a later change was applied first, by
that clock or by the database's, the connector stops.

A first row that no other follows is also what a crash leaves, where a floor would remove the whole table. So the
connector stops there, if there were rows to remove.

**Cost.** Two more settings for Debezium, the right to read one more topic, and one more request to Kafka for each of
its partitions at each poll.

**Tests.** `test_a_snapshot_of_an_empty_table_removes_its_rows_also_in_a_restored_cluster`,
`the_snapshot_of_an_empty_table_removes_only_its_earlier_rows_and_only_once`,
`test_it_stops_at_a_snapshot_whose_only_row_is_not_marked_as_the_last`, and with real databases
`test_kafka_connect_shows_a_skipped_truncation_and_a_snapshot_of_the_empty_table_repairs_it`.
