# A salvaged cluster refuses the resending that the manual asks for

**Open.**

**How it showed.** An independent test of the operator's tools resent a missing batch of `links` with its old `?epoch`,
and got `409 epoch-closed`.

**Cause.** A salvage reopens an epoch only for a batch that was pinned, or whose order matters.

**A failed try.** With manual epochs, any missing batch reopened its epoch. An independent test of salvages then found
that the Kafka connector published false offsets, since it does not expect kept batches ahead of the open epoch. That is
worse than a refusal, so the change was undone.

**Test.** `test_known_bug_a_missing_batch_cannot_always_be_resent_to_its_epoch`.
