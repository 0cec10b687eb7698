# A MySQL update that waited for a lock was lost

**Fixed.**

**How it showed.** An independent test with a real Debezium had a statement wait for a lock. In 27 of 50 such waits a
row kept its old link.

**Cause.** Without GTIDs, and in MariaDB, an event has the time at which its statement began. A change with a later time
and a lower place, in another partition, passed for the start of a new log, and the waiter's change then belonged to the
old one.

**Fix.** [A change wins unless it is shown to be a repeat](../a-change-wins.md). Repeats are judged within one
partition.

**Tests.** `the_links_mirror_the_table_and_no_repeat_changes_them_even_for_a_moment`, whose model now has MariaDB's
times.
