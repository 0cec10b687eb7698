# A new primary key left a table's old links

**Partly fixed.**

**How it showed.** An independent test with a real Debezium added a column to a table's primary key. Later deletes and
updates came under new keys, so all 152 old links stayed, and the connector said nothing.

**Fix.** The connector remembers the names in each table's key, and stops at others until `--new-key` names them. A
whole snapshot then removes the old keys.

**What is left.** A key in Avro is not decoded, so its change goes unnoticed.

**Test.** `test_a_new_primary_key_stops_the_connector_and_a_snapshot_removes_the_old_keys`.
