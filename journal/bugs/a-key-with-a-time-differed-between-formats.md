# A key with a time was another key in CSV than in Parquet

**Fixed.**

**How it showed.** An independent test of inputs loaded a table with the key `id,made` from Parquet, and its delete from
CSV. Both loads succeeded, and the link stayed.

**Cause.** A column of times becomes RFC 3339 in a key, and a text stays as it is.

**Fix.** Stored keys may not change, and to refuse every column of times would refuse each table that is partitioned by
time. So a source's bookmark says which of the two it has had, and `load` and `send_keyed` refuse the other. Text that
has the very spelling of a column goes with both. A source of release 0.6 gets its bookmark at its next load.

**Cost.** A keyed load reads one more bookmark.

**Test.** `test_a_source_refuses_times_in_its_keys_that_are_spelt_in_another_way`.
