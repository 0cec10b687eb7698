# A sender used up the batch ids of another token's producer

**Fixed,** between named tokens.

An independent test of tokens and limits silenced a producer for good with one empty batch.

**Cause.** A producer's name belonged to no token.

**Fix.** From format 17, a named token claims a producer in the ledger before its first batch. The claim holds while
that token, or one whose name differs only by a number at its end, may send to the input. So a token can be replaced
without stopping its producers.

**Not chosen.** Separate names for each token would apply a resend with a new token twice. Claims by `write.token` would
stop the move from it to named tokens. Protecting only producers that are named for a token was the first fix, and left
the default unsafe.

**Cost.** One more commit before a producer's first batch. Unrelated tokens can no longer share a producer, nor can one
finish another's `load`.

**Tests.** `test_a_producer_belongs_to_its_first_token_and_its_successors_until_they_are_revoked` and
`the_first_of_two_claims_holds_and_a_flood_of_claims_drops_only_its_own`.
