# The Kafka connector carried on over a cluster that was restored from a copy

**Fixed.**

The records that the cluster had lost were never sent again, and nothing was said.

**Cause.** Only the last published announcement was compared. That says nothing of later batches, and cannot be compared
after 300 epochs.

**Fix.** Each batch names the one before in `?follows=`, and a node refuses it unless it knows that id to be used. So
the cluster's batches have no holes, and a restore shows for good as the lack of the last one. The node checks its own
state, which a restore of the disks cannot change while it runs.

**What failed.** At first the connector asked about the batch before, once it had sent its own. A lagging copy then hid
the restore by sending that very batch again. We had a copy that found a hole write it into the progress log, but it
could die first. We asked about two batches, and then two such copies hid it. No number of questions is enough, since a
request can be on its way during the restore. The note in the log is gone. The two questions are still asked at a start,
and while the topic is quiet.

**Tests.** In `acceptance/test_kafka.py`, `test_a_restore_that_loses_only_unannounced_batches_stops_the_connector`, two
of a lagging copy, and `test_two_lagging_copies_cannot_hide_a_restore_between_them`.

**Cost.** A parameter and an error code in the API, and a second producer name. A batch that goes to a lagging node is
sent twice.
