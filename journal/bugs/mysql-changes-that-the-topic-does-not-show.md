# A rolled back XA transaction, and a key with two spellings, leave links

**Partly fixed.**

**How it showed.** An independent test of the connector, with MySQL and Debezium. A transaction was prepared and rolled
back, and its row stayed linked. Debezium's records also had one `FLOAT` key as 123457.0 in a snapshot and 123456.79 in
the log, and a `YEAR` of 0 as 2000 and as 1900.

**Cause.** Debezium writes the rows at `XA PREPARE`, and nothing for the rollback. Its snapshot reads a key through SQL,
and its stream from the log.

**Fix.** If a key's schema shows the type, the connector stops at a `FLOAT` of over six digits, and at the `YEAR` 1900,
which no such column can hold.

**What is left.** Without a schema, the two spellings are also the keys of two rows, in a column of another type. And a
prepared transaction that commits gives the same topic as one that is rolled back. A second reader agreed with both.

**Tests.** `a_key_that_mysql_spells_in_two_ways_stops_the_connector_if_a_schema_shows_that`,
`test_known_bug_the_rows_of_an_xa_transaction_that_is_rolled_back_stay_linked` and
`test_known_bug_a_key_that_mysql_spells_in_two_ways_keeps_its_old_link`.
