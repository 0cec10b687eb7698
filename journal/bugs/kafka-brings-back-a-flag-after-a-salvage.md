# The Kafka connector brought a cleared flag back after a salvage

**Fixed.**

**How it showed.** In an independent test of salvages, the batches of epochs 2 and 7 were lost. Both were resent into
the reopened epoch 2, so a clearing came before the flag that epoch 6 had kept.

**Cause.** The connector took every applied batch to be in the open epoch or an earlier one. Nothing told it otherwise.

**Fix.** The status now has `reopened_until`. While it does, the connector offers its next batch to each reopened epoch,
and [only its own takes it](resending-lost-the-order-of-rows.md). A new batch waits until all have closed. Their
announcements have no offsets.

**Cost.** One request for the status at each start. New records wait until the operator has closed the reopened epochs.

**Test.** `test_a_lost_clearing_follows_the_flag_that_was_kept`.
