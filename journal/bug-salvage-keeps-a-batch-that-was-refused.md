# A salvage keeps a batch that was refused, so its rows can be in twice

**Open.**

A leader logs a batch that is pinned to an epoch, and is cut off. The others close that epoch, and answer the resend
with `409 epoch-closed`, so the producer sends the rows under a new id. If the old leader never rejoins, and its disk is
the best that survives, the salvage keeps the first batch, and the producer's resend adds the second.

**Cause.** A salvage keeps the entries that are not known to have committed. That disk would be just the same if the
entry had committed and been acknowledged, so no rule can be right in both cases. Dropping such entries would lose
acknowledged batches in most salvages of a busy cluster, for producers that cannot resend.

**Test.** `known_bug_a_salvage_keeps_a_batch_that_was_refused_for_good`.

**To avoid it,** send refused rows again under the same id.
