# With text ids, a wrapped `BIGINT UNSIGNED` named another account

**Fixed.**

**How it showed.** An independent test with a real Debezium had 18446744073709551614 linked as `-2`.

**Cause.** The connector looked for a negative id only once the job had refused it, and a job with text ids refuses
none.

**Fix.** It looks first, in MySQL's events and flattened ones. `--signed-ids` says that such ids are real.

**Tests.** `test_a_negative_id_from_mysql_needs_a_word_though_ids_are_text`.
