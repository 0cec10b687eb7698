# A repeat counted twice if an unread column had got a default

**Fixed.**

**How it showed.** An independent test of the connector ran `ALTER COLUMN note SET DEFAULT`, and then killed a real
Debezium. 188 rows counted as 245.

**Cause.** The repeat had the new default in place of a null, and an event's id was a hash of its whole rows.

**Fix.** The id now covers only the key and the columns that are read. The rows of one `COPY` can then share an id, if
the table has no key or a key that is not unique. So an event whose other columns differ is a repeat only if it was read
a second later or more, and either has a key or comes after a later transaction. On a table without a key, the very last
transaction before the crash could still count twice: it looks just like a `COPY` during which Debezium paused.
[Later rules](debezium-repeats-were-guessed.md) replaced these, and refuse such a table.

**Cost.** Each row is parsed once more, and a remembered event takes 8 bytes more. That was not timed.

**Test.** `a_repeat_counts_once_though_an_unread_column_or_the_keys_schema_has_changed` and
`a_table_without_a_key_is_refused_at_its_first_event`.
