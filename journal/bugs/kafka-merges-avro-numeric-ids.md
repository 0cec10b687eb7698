# All values of an Avro `NUMERIC` column became one account

**Fixed.**

**How it showed.** An independent test of the Kafka connector saw fifty customers in one ring, around the account
`{"scale":0,"value":null}`.

**Cause.** Avro's bytes became null, and any JSON object was taken as a column's text.

**Fix.** An object, a list or bytes in a column stops the connector.

**Test.** `what_may_be_misread_stops_the_connector_but_an_old_round_keeps_its_rows`.
