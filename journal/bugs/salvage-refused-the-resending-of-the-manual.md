# A salvaged cluster refused the resending that the manual asks for

**Fixed.**

An independent test of operations resent a missing batch of links with its `?epoch`, and got `epoch-closed`.

**Cause.** A salvage reopened an epoch only for a batch that was pinned, or that ordered rows followed.

**Fix.** With manual epochs it reopens the epoch of any missing batch.

**Cost.** The later epochs must then be closed again.

**Tests.** `test_with_manual_epochs_a_missing_batch_can_be_resent_to_its_epoch`.
