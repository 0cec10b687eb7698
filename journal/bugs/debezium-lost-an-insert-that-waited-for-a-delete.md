# An insert that waited for a delete was lost

**Fixed.**

**How it showed.** An independent test with a real Debezium ran inserts and deletes on shared keys. Of 13,334 rows, 526
had no link.

**Cause.** PostgreSQL logs an insert and then waits for the key, so its `lsn` can lie before the delete that made room
for it. The version was the `lsn`. SQL Server's `change_lsn` can fall too.

**Fix.** [A change wins unless it is shown to be a repeat](../a-change-wins.md).

**Tests.** `the_links_mirror_the_table_and_no_repeat_changes_them_even_for_a_moment`, whose model now has such inserts,
and `seeded_debezium.py`.
