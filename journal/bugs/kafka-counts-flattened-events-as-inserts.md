# Flattened Debezium events counted as inserts

**Fixed.**

**How it showed.** An independent test of the Kafka connector used `ExtractNewRecordState` with its defaults. An update
added its new link and kept the old.

**Cause.** Only `__op` and `__deleted` were looked for, and the transform adds those only on request.

**Fix.** A schema whose name ends in `.Value` stops the connector. Without a schema or those fields, its key still shows
it: Debezium writes the primary key as a struct of the row's fields. Such a key stops the connector of an input with a
`delta`. If the table has no key, or another transform has replaced it, the record is byte for byte a plain row, so
nothing can tell.

**Cost.** A producer of plain rows with such keys needs `--plain-rows`.

**Tests.** `a_row_with_a_tables_key_may_be_a_flattened_update_unless_rows_are_said_to_be_plain` and
`what_may_be_misread_stops_the_connector_but_an_old_round_keeps_its_rows`.
