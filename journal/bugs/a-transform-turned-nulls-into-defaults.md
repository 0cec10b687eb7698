# A transform turned nulls into defaults

**Fixed.**

**How it showed.** An independent test of the connector flattened events with `ExtractNewRecordState`, under all the
required settings. Two payers with no payee ended in one ring with the column's default.

**Cause.** That transform has its own `replace.null.with.default`, which is true by default. So have eight of Kafka
Connect's, as a search of their classes showed.

**Fix.** The check of Debezium's settings requires `false` of each.

**Test.** `test_a_transform_that_copies_rows_must_keep_their_nulls_too`.
