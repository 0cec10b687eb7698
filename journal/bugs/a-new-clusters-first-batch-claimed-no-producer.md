# A new cluster's first batch could claim no producer

**Fixed.**

**Found by** continuous integration.

**How it showed.** `test_a_token_from_init_owns_its_producers_until_one_is_handed_over` sent a batch about 50 ms after
its cluster was formed. Another token was later allowed to use that producer. On a busy machine 4 runs of 70 failed.

**Cause.** A cluster learns its build from the first start in its log, and the leader raised the format only in the
entry after that. In between, a node served in format 15, in which a token from `init` claims nothing. Every other rule
that asks for the format had the same window, such as those for `token hand-over`, `set-time-back` and a bookmark's
`deletions`.

**Fix.** Until a cluster has a build, its leader logs only the starts of its own, and raises the format in the same
entry. No node serves before its start is applied, so none ever does in an earlier format.

**Cost.** If a cluster is formed of several builds, the first leader's wins, and not that of the first start to reach
it.

**Tests.** `a_new_cluster_has_its_builds_format_before_any_node_has_started`, and the first test, which no longer waits
for readiness.
