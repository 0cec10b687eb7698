# Tokens with similar names had the wrong rights to a producer

**Fixed.**

**How it showed.** In an independent test of the operator's tools, the token `checkout-partner` used up a batch id of
the producer `checkout`. And `checkout-3` was refused the producer `checkout-2`, which was named for the token that it
replaced.

**Cause.** [Claims](sender-uses-up-another-tokens-batch-ids.md) relate tokens whose names differ only by a number at the
end. The test for a producer that is named for a token had another rule, which took any ending after a hyphen.

**Fix.** Both go by `Owners::behind`, and a token is never refused for the sake of another with the same owner.

**Cost.** `checkout-eu` and `checkout-us` can no longer share the producer `checkout`. The manual never said that they
could.

**Tests.** `test_a_token_whose_name_only_begins_like_anothers_cannot_use_its_producer` and
`test_a_successor_shares_the_producer_that_is_named_for_a_numbered_token`.
