# `--null` hit the wrong fields, and a database's null passed for a value

**Fixed.**

**How it showed.** An independent test as a new user found it. With `--null 0`, `is_test = 0` was never met.
`--null device:unknown`, as a dry run prints it, did nothing. In CSV, `\N` met `IS NOT NULL`.

**Cause.** Each word applied to every field, before an id got its kind. Only ids were checked for a tool's null.

**Fix.** A word applies to ids, with or without its kind. In CSV, a condition is tested with such a cell as a null and
as a value, and the row is refused if the answers differ.

**Test.** `test_a_null_word_is_for_ids_and_a_databases_null_is_never_guessed`, `test_every_way_in_gives_duckdbs_links`.
