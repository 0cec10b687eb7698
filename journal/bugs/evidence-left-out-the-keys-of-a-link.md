# Evidence showed a keyed link with nothing that holds it

**Fixed.**

**How it showed.** An independent test of the clients read the evidence of a keyed link. It had a sum of 0 and no
`until`, which means no link.

**Cause.** The Rust client's `Link` and Python's table of links lacked the field `keys` of the reply.

**Fix.** Both have it, and `links` prints it as a last column.

**Tests.** `test_posted_evidence_says_that_a_key_holds_a_link`.
