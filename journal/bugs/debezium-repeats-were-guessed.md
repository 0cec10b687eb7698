# The connector guessed which Debezium events were repeats

**Fixed.**

**How it showed.** An independent test against a real Debezium 3.7.1 got lasting wrong links in eight ways.

| Case | Now |
|---|---|
| A table without a key: a producer's retry doubled a row, a crash doubled a `COPY`, and a stall dropped equal rows | Stops at the first event |
| Repeats after a MySQL failover counted twice | Count once |
| A compressed MySQL transaction made one change twice, and the second was dropped | Stops |
| With `message.key.columns`, equal rows of a snapshot counted once | Stops |
| Without schemas, a delete that had only its key took back the column's default | Stops |
| A parallel snapshot already had an update, which then counted again | Stops |

**Cause.** Equal events were told apart by when Debezium had read them, any key passed for a unique one, and an event's
place in one server's log was its identity. In doubt the connector chose an answer.

**Fix.** `repeats/seen.rs` remembers each recent key's last row, and each partition's last transaction. An event that
was seen before is a repeat if its transaction is over, or if it does not begin with its key's row. One that was not
seen must begin with that row. The GTID names a MySQL transaction. Events without a key need `--never-repeats`, which
now turns off the search for any database. The time of reading can only cause a stop. Each round lists the remembered
events that were left out, so a restart reads back exactly the same memory.

Applying every event that fits its key's row, with no memory of events, was rejected. It ends at the right table, but a
repeated insert would bring back a deleted link for some epochs.

That left three cases, which are now refused.

- A parallel snapshot is noticed only by an update to a row that is still remembered. Noticing all would take a copy of
  the table. So the operator must [say that it had one thread](debezium-skips-a-truncation.md).
- If keys are not unique, an equal row of one `COPY` that Debezium read after a stall is just what a crash would leave.
  The same word covers that.
- After a failover, a change that a partition's last transaction had made and undone was made and undone again. That
  [now stops the connector](debezium-crash-after-a-failover-brought-back-a-row.md).

**Cost.** Tables without a unique key need exactly-once delivery. A remembered event takes two entries, or three with a
GTID, in place of one. Keys are parsed. Neither was measured.

**Test.** `repeats/tests.rs` has each case, and
`each_change_to_a_keyed_table_counts_once_through_any_retries_and_restarts`. Also
`test_events_without_a_key_need_a_word_that_they_never_repeat`.
