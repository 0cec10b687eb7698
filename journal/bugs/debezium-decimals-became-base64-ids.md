# Debezium's decimals became Base64 ids if the JSON had no schemas

**Fixed.**

**How it showed.** An independent test against a real Debezium turned off the schemas of values. Users 7 and 9, of a
`NUMERIC` column, became `Bw==` and `CQ==`.

**Cause.** Only a schema told the connector that a string was a decimal or bytes.

**Fix.** Without a schema, an event stops the connector if a column that is read may be Base64, unless `--no-base64` is
given. Looking only for padding was rejected, since the ids from 32,768 to 8,388,607 have none.

**Cost.** Without schemas, ids such as `anna` need the option.

**Test.** `an_events_text_that_may_be_base64_needs_a_schema_or_a_word`.
