# An administrator's action was confirmed, and was not in the audit log

**Fixed.** A success is confirmed only once the ledger has its entry.

**How it showed.** The outside check revoked a token, got `200`, and killed the node soon after. The token stayed
revoked, but no node's audit log had the request.

**Cause.** The reply waited for the ledger for 0.5 s at most, and not at all on a node that had no majority. A
revocation waits 5 s between its commit and its reply, which is long enough to lose a majority in.

**Fix.** The reply waits for as long as the node has a majority, and through an election. Otherwise it is `503`, and the
clients repeat the request at another node, which logs it. Two cases have no log to wait for: `form`, and the trial of
an upgrade from disk format 15. Their entries are saved as soon as there is one.

The check also found a token that was added by a request which got `503`, and whose entry did not say which token. Such
an entry now has the request's body.

Logging the request before acting would also cover an action that is never confirmed. It was not done, because an entry
has the reply's status, and would have to be stored twice.

**Test.** `test_a_node_that_loses_its_majority_confirms_no_unlogged_action_and_shows_accounts_to_no_token`.
