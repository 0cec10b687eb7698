# A salvaged cluster refused the resending that the manual asks for

**Fixed.**

**How it showed.** An independent test of the operator's tools resent a missing batch of `links` with its old `?epoch`,
and got `409 epoch-closed`. For the same reason, `load --at` refused its old time.

**Cause.** A salvage reopened an epoch only for a batch that was pinned, or whose order mattered.

**Fix.** With manual epochs, any missing batch reopens its epoch.

**A failed try.** That change alone was made once and undone, since the Kafka connector then published false offsets.
The connector [now knows](kafka-brings-back-a-flag-after-a-salvage.md) of reopened epochs.

**Cost.** Every epoch from the first missing batch on must be closed again.

**Tests.** `test_a_missing_batch_can_be_resent_to_its_epoch` and
`test_dated_loads_can_be_run_again_after_a_salvage_that_lacks_a_batch`.
