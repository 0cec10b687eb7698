# Unlinks from Kafka passed the links between them

**Fixed.**

**How it showed.** With an unlink at time 5, a link of another pair at 10 and an unlink at 20, an epoch could have both
unlinks and not the link. An account could then fall under its hub limit, and join strangers until the link followed.

**Cause.** Links and unlinks had a connector each, and so different batches. An epoch can close between any two batches.
Strict turns would have passed one unlink in each epoch, so unlinks were allowed to run ahead.

**Fix.** [One connector reads all these topics](../links-and-unlinks-in-one-batch.md), and sends one batch.

**Test.** `test_every_epoch_is_a_state_that_the_topics_were_in_through_crashes`. It replaces the model of two
connectors, in which this was an expected failure.
