# The Kafka connector carried on over a cluster that was restored from a copy

**Fixed.**

The records that the cluster had lost were never sent again, and nothing was said.

**Cause.** Only the last published announcement was compared. That says nothing of later batches, and cannot be compared
after 300 epochs.

**Fix.** After each batch, and at each start, the connector asks whether the cluster has the batch before. It asks
afterwards because a batch can be on its way during the restore. Odd and even batches have different producer names, so
that the later one cannot hide the hole once the cluster forgets it.

That alone failed with two copies running: one that lagged sent the batch before again, and so filled the only place
where the other looked. So a copy that finds a hole writes it into the progress log, and all of them then ask about
that.

**Test.** In `acceptance/test_kafka.py`, `test_a_restore_that_loses_only_unannounced_batches_stops_the_connector` and
`test_a_lagging_copy_cannot_hide_a_restore_by_sending_the_last_batch_again`.

**Cost.** One more commit in the ledger for each round, and a second producer name. One batch may reach the restored
cluster before the connector stops.

**In review,** a lagging copy that died between sending and asking still hid the restore. So the connector asks about
the two batches before a round, both at once. The test is
`test_a_lagging_copy_that_dies_after_sending_cannot_hide_a_restore_either`. It now takes two such copies, each a batch
apart from the other.
