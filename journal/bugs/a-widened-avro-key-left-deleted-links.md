# A key that became optional in Avro left deleted links

**Fixed.**

**How it showed.** An independent test of the connector ran `ALTER TABLE links MODIFY id BIGINT` on MySQL. No later
change reached an older row. In JSON, a key that went from `VARCHAR` to `VARBINARY` did the same.

**Cause.** Debezium then calls the key optional, which in Avro is a union, and adds a byte to each key. A row's identity
is a hash of those bytes, and the key's form had only the kind of its value.

**Fix.** The form also has the place of null in a union, and tells bytes from text. So the connector stops, and asks for
`--new-key` and a snapshot. To leave the union out of the hash would have changed the keys of rows that 0.6 stored.

**Tests.** `test_it_stops_at_an_avro_key_that_becomes_optional` and
`a_key_of_another_type_or_encoding_stops_the_connector`.
