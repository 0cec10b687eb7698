# A salvage moved a retried batch to an earlier epoch, so a cleared flag came back

**Fixed.**

**How it showed.** In an independent test of the operator's tools, a leader logged the clearing of a flag as it lost its
majority. The others acknowledged the flag in epoch 1, and the retried clearing in epoch 2. After a salvage of the old
leader's disk, the clearing's resend got `200` and epoch 1, and the account was flagged. The report listed nothing.

**Cause.** A salvage left out an unconfirmed batch only [if it was pinned](salvage-keeps-a-batch-that-was-refused.md).
We had [argued](salvage-keeps-an-unpinned-batch-that-was-refused.md) that any other is applied once either way, and
overlooked in which epoch.

**Fix.** If epochs are manual, or the job has an input whose order matters, every batch that is not known to have
committed is left out, and listed as unconfirmed. One that was not pinned may belong to any later epoch. So it reopens
none, no close waits for it, and it can be resent to whichever epoch acknowledged it.

**Cost.** If the survivors had not heard of the last commits, those batches must be resent though they can be read.
`--keep-unconfirmed` keeps them, for producers that cannot resend, at the risk of this bug.

**Tests.** `where_epochs_matter_a_failed_attempt_does_not_move_its_batch_to_an_earlier_one` and
`such_an_attempt_is_kept_if_the_operator_asks_or_its_epoch_is_of_no_account`.
