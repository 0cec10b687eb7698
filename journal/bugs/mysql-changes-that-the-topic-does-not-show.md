# A rolled back XA transaction, and a key with two spellings, leave links

**Open.**

**How it showed.** An independent test of the connector, with MySQL and Debezium. A transaction was prepared and rolled
back, and its row stayed linked. Debezium's records also had one `FLOAT` key as 123457.0 in a snapshot and 123456.79 in
the log, and a `YEAR` of 0 as 2000 and as 1900.

**Cause.** Debezium writes the rows at `XA PREPARE`, and nothing for the rollback. Its snapshot reads a key through SQL,
and its stream from the log.

**What was considered.** No fix was built. A prepared transaction that commits gives the same topic. The two spellings
are also the keys of two rows, in a column of another type. A schema would tell some of those apart, but events need
not have one.

**Tests.** `test_known_bug_the_rows_of_an_xa_transaction_that_is_rolled_back_stay_linked` and
`test_known_bug_a_key_that_mysql_spells_in_two_ways_keeps_its_old_link`.
