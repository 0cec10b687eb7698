# `replay` could not send again a batch that a salvage had lost

**Fixed.**

A salvage named a batch as missing, since too few of its fragments were left, and said to send it again. The same
`replay` then stopped at that batch with `epoch-closed`, every time, and so applied nothing after it either.

**Cause.** `replay` pins each batch to its epoch. A salvage opened that epoch again only for an
[unconfirmed batch](salvage-keeps-a-batch-that-was-refused.md), and not even then if a fence lay beyond it.

**Fix.** The ledger records whether a batch was pinned. A salvage opens again the first epoch with a missing batch that
was, and reports that. Its announcements and all later ones were already taken back, and no checkpoint covers it. A
fence comes back with it. Votes now count an epoch's batches from its record, because the ids of an old epoch may have
been forgotten, and a vote would then wait for ever.

**Tests.** `a_pinned_batch_that_cannot_be_decoded_can_be_sent_to_its_own_epoch` and
`a_handover_does_not_keep_closed_the_epoch_of_a_pinned_batch_that_is_missing`.

**Cost.** A byte for each batch in the ledger's state. The later epochs must be closed again before their batches show
in any answer, which on a timer takes as long as it first did. There it gains little, since the epoch closes again at
the first tick. A job change that was under way takes effect at the reopened epoch, which is earlier than was asked.

**Not chosen.** `replay` could send the batch to the open epoch. Every epoch in between would then differ from the file,
and the batch would count towards the vote that closes the open one.
