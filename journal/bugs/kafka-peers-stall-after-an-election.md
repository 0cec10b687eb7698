# The connectors of links and unlinks stalled for good after a broker's restart

**Fixed.**

**How it showed.** An independent test of the clients restarted a broker. If the unread links spanned that election, and
one of them had to wait for an unlink, nothing was ever applied again.

**Cause.** The connector took all that was ready, found that only some could go, and fetched those again. A fetch ends
at an election, so its last record seemed tied with the unfetched rest, and nothing was taken. The next poll took all
again.

**Fix.** Records that cannot go are put back in their queues. So are those of a batch that turns out too large.

**Cost.** None. A wait now takes fewer fetches.

**Test.** `test_a_backlog_that_spans_an_election_is_applied_in_order`.
