# A new primary key left a table's old links

**Fixed.**

**How it showed.** An independent test with a real Debezium added a column to a table's primary key. Later deletes and
updates came under new keys, so all 152 old links stayed, and the connector said nothing.

**Fix.** The connector remembers the names in each table's key, and stops at others until `--new-key` names them. A
whole snapshot then removes the old keys.

Keys in Avro and in Connect's `Struct{…}` went unnoticed at first. Their names are now read too. A binary key that is
not known Avro is refused, since its first five bytes passed for a schema's id, and two numbers could become one key.

**Tests.** `test_a_new_primary_key_stops_the_connector_and_a_snapshot_removes_the_old_keys`,
`the_fields_of_a_key_are_known_in_every_encoding_and_a_binary_one_is_refused`.
