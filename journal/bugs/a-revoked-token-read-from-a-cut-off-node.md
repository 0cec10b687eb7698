# A revoked token from `init` could read from a node that was cut off

**Fixed.** Reads of results and administrators' requests need the node's lease, whatever the token.

**How it showed.** The outside check revoked `read`, and went on looking up accounts at a node that had not heard. The
manual listed that as an exception. It was still a leak, which lasted for as long as the node was cut off.

**Cause.** Only named tokens were held to [the lease](../named-tokens.md). By our reading, such a node could also have
held a revoked administrator's request for a backup, and begun it on getting its majority back.

**Fix.** A node that has heard from no majority for 5 s answers those requests with `503`. A token from `init` still
reads the metrics, status, announcements, timings and traces there, since operators need them and they name no account.
It needs no lease for batches and closes either: such a node refuses them anyway, and renewals would put 43 more reads
a second on the leader of 128 nodes.

At first an administrator's request that was turned away so was no longer in the audit log. The outside check saw that,
and now it is.

The price is that a cluster with tokens no longer answers look-ups of announced epochs from a minority.

**Test.** `test_a_node_that_loses_its_majority_confirms_no_unlogged_action_and_shows_accounts_to_no_token`.

The exception for metrics and traces [has since gone too](a-revoked-token-read-metrics.md).
