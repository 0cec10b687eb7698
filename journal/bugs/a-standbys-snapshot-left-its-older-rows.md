# A snapshot of a PostgreSQL standby left its older rows

**Partly fixed.**

**How it showed.** An independent test of the connector showed it on MySQL, and reading found the same for PostgreSQL.
It was then run on PostgreSQL 17 with Debezium 3.7.1. Debezium was moved to a standby that lacked three transactions,
took a snapshot, and then wrote those three. Two links were missing and two deleted ones were back, for good.

**Cause.** A standby has its primary's places, so the three passed for repeats. They are repeats, but the snapshot had
put their rows back. The topic was thought to equal one in which a blocking snapshot is repeated after a crash, where
they must stay out.

**Fix.** The two do differ: a standby has no transaction id, so its snapshot's `txId` is null. Such a snapshot clears
the marks, and every change after it counts. Debezium's query gives 0 there, and the first fix looked for that. Only the
real run showed the null.

**Second fix.** If the standby has received the changes and not yet applied them, Debezium takes the
received place for the snapshot's, and never writes those changes again. The same run with replay paused showed that.
Each key's last event is then the old row, just as if the table had been changed back unseen. So the connector now stops
at any snapshot that shows a standby, and goes on with `--set-aside-before`.

**What is left.** A blocking snapshot has the stream's last `txId`, and so does not show a standby.
`experiments/repeats-count-after-any-earlier-snapshot.patch` clears the marks at every snapshot that lies behind one.
That also lets the repeats win after an ordinary crash, so a deleted link came back in
`repeats_lose_though_a_blocking_snapshot_is_repeated_among_them`, and both seeded models failed. A stop there would
follow each crash soon after a blocking snapshot.

**Cost.** Repeats that follow a standby's snapshot are applied,
[in one batch](rows-went-back-after-a-blocking-snapshot.md) if they fit.

**Test.** `test_a_snapshot_of_a_standby_needs_a_word_and_later_changes_replace_its_older_rows`.
