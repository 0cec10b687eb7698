# Rows went back after a blocking snapshot

**Partly fixed.**

**How it showed.** Reading the storms' records showed it. A row had the snapshot's value, then an older one, and then
the newest again, in final epochs.

**Cause.** The snapshot reads the table later than the place at which Debezium paused, and the changes in between follow
it. A batch could end among them.

**Fix.** They cannot be left out, since a commit can be logged and not yet visible. But a key's last such change is no
older than the snapshot's row. So a round now ends before those changes, or once each partition has had a later one. It
waits for that for 40 polls, once for each snapshot, and fetches up to 64 MiB more meanwhile. Nothing is stored for it.

In one run of each, PostgreSQL changed ten rows 250 times a second, and Debezium was seven seconds behind at each of
five snapshots. Nine rounds ended with an older row before the fix, and none after. With Debezium on time, none did in
either.

**What is left.** The changes may not fit in one batch, which takes about 25,000, or may take over two seconds to come.
A topic that has only the older change so far equals one in which that change is the newest, so some limit is needed. To
lift the first, the connector would have to pass over those changes, and read them again from their end. That was not
built.

A second reader agreed, and suggested that such epochs say `loading` until a later change has come. That was not built.
On a table that then stays quiet, none comes.

**Cost.** If a partition's last change committed within a second after a snapshot began, input waits for two seconds.

An independent test of inputs found that each wait fetched more, with no bound. With rows of 100 KB the connector took
912 MiB in place of 182. A round now ends once it holds 64 MiB of records.

**Tests.** `test_no_batch_ends_among_the_changes_that_a_blocking_snapshot_has_overtaken`, and
`a_round_ends_before_the_overtaken_changes_or_once_each_partition_has_passed_its_own`.
