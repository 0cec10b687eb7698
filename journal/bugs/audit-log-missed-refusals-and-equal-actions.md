# The audit log missed a handler's refusals, and merged equal actions

**Fixed.**

An independent test of the operator's tools was refused another token's producer, and found no entry for that. Four
revocations of one token, which all end together, left one or two entries.

**Cause.** Only the check of a route's right logged a `403`. And the ledger takes an entry that it has already for a
retry, though entries differ only by their milliseconds.

**Fix.** Every `403` of a handler is logged. A node gives each action a millisecond of its own.

**Tests.** `test_the_audit_log_lists_a_refusal_that_a_handler_made` and
`test_the_audit_log_lists_each_of_equal_actions_that_end_together`.

**Cost.** An action's time can be a few milliseconds late.
