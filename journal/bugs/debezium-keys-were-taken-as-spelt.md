# One row had two keys, or all rows had one

**Fixed.**

**How it showed.** An independent test with a real Debezium found four ways. Connect's `Struct{…}` prints none of a
binary key's bytes. MySQL's snapshot writes `00.12Z` where its log writes `00.120Z`. After `alter id type text`, `1` is
`"1"`. Under `REPLICA IDENTITY USING INDEX` each delete has the key 0.

**Cause.** A key was hashed as it was spelt, and only its names were compared.

**Fix.** A time in a key is hashed without its last zeros. Until a snapshot has replaced the rows of release 0.6, the
key as spelt is deleted too. A key's types and encoding are noted with its names, and a change needs `--new-key`. The
connector stops at a key that differs from its row, at PostgreSQL's delete of a key that may be filled in, and at
Oracle's update whose ids may not have been logged. Hashing every key by typed values would have orphaned all rows of
release 0.6.

**Tests.** `a_time_in_a_key_is_the_same_however_many_zeros_end_it`,
`a_key_of_another_type_or_encoding_stops_the_connector`, `a_key_that_does_not_name_its_row_stops_the_connector`,
`an_oracle_update_that_may_lack_its_ids_stops_the_connector`.
