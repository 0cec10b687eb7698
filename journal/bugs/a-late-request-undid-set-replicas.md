# A paused node undid a later `set-replicas`

**Fixed.**

**How it showed.** An independent record of clients paused a node, and ran `set-replicas 2` and then 3. The node woke,
acted on its copy of the first request, and the cluster went back to 2.

**Cause.** The request did not say which state it was based on.

**Fix.** The ledger counts changes of zones and replicas. The commands read that count first, and send it. A request
that a later change has overtaken gets `409`, unless it would change nothing, so a repeat still succeeds. A request
without a count is based on what its node has just read.

**Tests.** `a_late_copy_of_a_change_does_not_undo_a_later_one`.
