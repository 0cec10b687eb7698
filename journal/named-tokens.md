# Named tokens in the ledger, under a lease

**Clients and operators.** A node takes a named token only within 5 s of hearing from a majority.

## The problem

There were three tokens, whose hashes were in `cluster.toml`. Whoever could send links could also hide a ring through
`ignored`, replacing a token took two rolling restarts, and nothing recorded who had done what.

## The options

These were weighed on paper. Only the chosen one was built.

| How a node knows that a token is in force | Verdict |
|---|---|
| It reads `cluster.toml` again | Every machine's file must be edited, and one that is missed keeps the token. |
| It trusts its copy of the ledger | A node that is cut off, or restarts on an old disk, takes a revoked token. |
| It asks a majority at every request | Every batch and close would wait for another round. |
| **It asks a majority every 3 s while it is in use, and trusts the answer for 5 s** | No request waits. A revocation takes 5 s, and a node with no majority refuses named tokens. |

The tokens from `init` first followed the second row, so that programs could read announced epochs from a node with no
majority. That [was a leak](bugs/a-revoked-token-read-from-a-cut-off-node.md), and they now need the lease too for
whatever names an account.

A restore forgets named tokens, since the backup lacks any later revocation. Each is tied to `ca.pem`, so that
`replace-keys` still voids every token. Refusals stay out of the ledger, or any stranger could make all disks sync.

## Other ways to hide a ring

- **Bookmarks.** A sender of links could have written the bookmark that says a file of flags is already loaded. So a
  bookmark's name now ends in its input. A space of names for each token would have lost a load's progress with its
  token.
- **A body that is held back.** A departing administrator could open a request for a new token, and end it after being
  revoked. So the token is checked at each piece of a body, and at its end.
- **Batch ids** were already hashed with their input's name.
- **Closing with `at`** makes sightings lapse, so closing is a right of its own.

## Measured

Three nodes with TLS and a Python client shared four cores of a busy machine, in the tests' build, with 1,000 tokens.

| Trial | Result |
|---|---|
| The nodes' CPU for a look-up, in three alternating runs of 10,000 | 2.03, 2.04 and 2.65 ms with `read.token`; 2.07, 2.24 and 2.36 ms with a named token |
| Adding a token; listing all; reading a full audit log | 13 ms; 7 ms; 8 ms |
| 50 callers with a mistyped named token, 2,000 requests | Each waited 0.1 s, 10 were logged, and others' median look-up stayed at 2.1 ms. |
| A revocation while a follower's packets were dropped, twice | It took 5.1 s. The last request to succeed began 1.1 and 2.4 s before its reply. |
| The same with the leader's, twice | It took 6.7 s. The last began 2.7 s before. |

In the four cuts, none of 59,000 later requests succeeded, and another token's 2,214 batches were all applied. Nothing
was measured on 128 machines, where renewals add up to 43 reads a second at the leader.
