# A snapshot removed the rows that a silent broker held up

**Fixed.**

**How it showed.** An independent test of the connector paused one broker of three, and took a blocking snapshot of 600
rows that never changed. A third of them were missing from 24 final epochs.

**Cause.** The floor followed the snapshot's last row after four seconds in which the connector could reach every
partition. Debezium's producer waited 30 s for the silent broker before it tried the new leader.

**Fix.** No timer can show that the rows have come, but Debezium's notification counts them. The floor now also waits
for that many. If Debezium has never counted the table's rows, each partition that has had a row must have a later
change. After five minutes without either, the connector stops. That also covers a Debezium that is killed with rows in
its buffer.

**Cost.** A floor comes one round later. A transform that leaves rows out makes each later snapshot end in that stop.
Rows that a producer sends twice are counted twice, which is why the four seconds stay.

**Test.** `test_a_snapshot_removes_no_row_until_all_that_debezium_has_counted_have_come`.
