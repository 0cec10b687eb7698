# Flattened Debezium events counted as inserts

**Fixed.**

**How it showed.** An independent test of the Kafka connector used `ExtractNewRecordState` with its defaults. An update
added its new link and kept the old.

**Cause.** Only `__op` and `__deleted` were looked for, and the transform adds those only on request.

**Fix.** A schema whose name ends in `.Value` stops the connector. Without a schema or those fields, a flattened event
is byte for byte a plain row, so nothing can tell.

**Test.** `what_may_be_misread_stops_the_connector_but_an_old_round_keeps_its_rows`.
