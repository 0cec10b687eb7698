# A sender is told of another history during a rolling upgrade

**Fixed.**

An independent test of the operator's tools upgraded a running cluster of b7f5093d. All 12 producers whose token could
not read got `409 history-changed`.

**Cause.** [Keyed chains](digests-tell-a-sender-of-rings.md) were handed out while nodes of b7f5093d, which know only
plain ones, were serving. The text of the `409` also gave the plain chain to any token.

**Fix.** A cluster of format 16 gives plain chains during a rollout or a trial. The `409` no longer names the node's
chain.

**Tests.** `test_a_rollout_shows_a_sender_no_plain_chain` and
`test_a_token_that_may_not_read_gets_no_digest_and_a_chain_that_only_resumes`.

**Cost.** Plain chains are shown until the upgrade from b7f5093d has finished, as that release shows them anyway. A
cluster of format 17 never shows them. An empty chain was no way out, since released clients hand it back and old nodes
answer `400`.

**Since.** `upgrade --rolling` [refuses that release](../old-programs.md), so no plain chain is given any longer.
