# A sender uses up the batch ids of another token's producer

**Open.**

An independent test of tokens and limits silenced a producer for good with one empty batch.

**Cause.** A producer's name belongs to no token.

**Fix.** Only a producer that is named for a token is protected. The rest needs an owner in the ledger, and so a new
format. Separate names for each token were rejected, since a resend with a new token would apply twice. So was binding a
name to its first token, which would stop a producer whose token is being replaced.

**Test.** `test_known_bug_a_sender_uses_up_the_ids_of_another_tokens_producer`.

**Cost.** A token that replaces `NAME` must be called `NAME-…`.
