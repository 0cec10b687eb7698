# A sender learns rings from the digests

**Fixed.**

An independent test of tokens and limits named the rings of 20 accounts of 20.

**Cause.** The digest is a sum with no key. The chain of an empty epoch depends on nothing else that is secret.

**Fix.** A token that may not read gets an empty digest and a keyed chain. A keyed digest was rejected: it would still
tell whether two accounts share a ring.

**Test.** `test_a_token_that_may_not_read_gets_no_digest_and_a_chain_that_only_resumes`.

**Cost.** Whoever checks digests needs `--read`.
