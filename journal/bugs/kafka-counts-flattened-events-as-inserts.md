# Flattened Debezium events counted as inserts

**Partly fixed.**

**How it showed.** An independent test of the Kafka connector used `ExtractNewRecordState` with its defaults. An update
added its new link and kept the old.

**Cause.** Only `__op` and `__deleted` were looked for, and the transform adds those only on request.

**Fix.** A schema whose name ends in `.Value` stops the connector. Without a schema or those fields, its key still shows
it: Debezium writes the primary key as a struct of the row's fields. Such a key stops the connector of an input with a
`delta`. So does the header `__debezium.context.connectorName`, which Debezium 3.7.1 puts on every record by default.

**What is left.** If the table has no key, or a transform has replaced it, and Debezium writes no such header, the
record is byte for byte a plain row. An update of `{"from": 0, "to": 1, "delta": 1}` to `"to": 2` leaves the same topic
as a producer that adds both links, so no reader can be right for both. Only refusing every JSON row until
`--plain-rows` is given would cover it. That was rejected: every command line would then have the option, which also
turns off the signs above.

A second reader agreed, and weighed a separate word for the topic's format, which would keep those signs. It would stop
every running connector of JSON. And whoever has flattened the events, and removed their schema, key and header, has
done so to get plain rows, and would give that word.

`experiments/every-json-row-needs-a-word.patch` tried it. The manual's first command then stopped at the manual's first
record. Debezium's settings cannot help either, since such a connector is not told that Debezium writes its topic.
`test_known_bug_a_flattened_update_with_no_schema_or_key_keeps_its_old_link` has the topic that both histories give.

**Cost.** A producer of plain rows with such keys needs `--plain-rows`, and so does Debezium's outbox router.

**Tests.** `a_row_with_a_tables_key_may_be_a_flattened_update_unless_rows_are_said_to_be_plain`,
`test_a_flattened_event_with_no_schema_or_key_is_known_by_its_header` and
`what_may_be_misread_stops_the_connector_but_an_old_round_keeps_its_rows`.
