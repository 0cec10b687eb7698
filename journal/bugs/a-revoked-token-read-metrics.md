# A node that had missed a revocation served its metrics to that token

**Fixed,** at a cost to diagnosis.

**How it showed.** The review of known bugs listed it. Revoke `read` while a node is down, and start that node alone. It
served metrics, timings, traces and past announcements, with their digests, to the revoked token.

**Cause.** Tokens from `init` needed no lease on those routes, so that an operator could look into a node with no
majority.

**Fix.** Every token needs the lease on every route, except those that form a cluster. The list of harmless routes is
gone.

**Not chosen.** Such a node sees the same whether or not the token was revoked, so it must serve both or neither. A
token that cannot be revoked would only rename the gap. To confirm a revocation only once every node has it would let
one dead node fail it.

**Cost.** In a cluster with tokens, a node without a majority has no metrics, as was already so for named tokens.
`TidewaterNoMajority` still fires, by `up`, and `/readyz` and the log give the reason. A scrape can cost the leader one
read.

**Test.** `test_a_node_that_missed_a_revocation_serves_nothing_to_that_token`. Three tests in `test_tokens.py` expected
`200` there, and now expect `503`. A fourth now waits for the lease that its own `status` has taken to run out.
