# A revoked token closes an epoch through a leader that was paused

**Fixed.**

An independent test of tokens and limits had `write.token` close an epoch after `revoke` had returned.

**Cause.** The tokens from `init` needed no lease to write, and a thawed leader passed the request on.

**Fix.** Every write needs the lease. A revocation also stops a whole reply.

**Test.** `test_a_node_that_may_have_missed_a_revocation_lets_no_token_write`.

**Cost.** The first write after 5 idle seconds waits for a majority.
