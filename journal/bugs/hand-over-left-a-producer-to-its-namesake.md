# `token hand-over` left a producer to the token of its name

**Fixed.**

**How it showed.** An independent test of the clients handed the producer `checkout` to `billing`. The token `checkout`
could still send as it, and the audit log did not say which producer had moved.

**Cause.** A token of the producer's name passed before the owner was looked at. By reading, a late copy of the request
could also undo a later hand-over.

**Fix.** A hand-over is recorded beside the claim, and beats a name for as long as that owner has the producer. The
clients send the count of claims that they have read, and a node refuses a request that a later hand-over has overtaken.
The audit log has the request's body.

**Not chosen.** To let every owner beat a name would shut a new token out of its own producer, if an administrator had
once sent as it. The record is a second claim, so it needs no format, and counts among a token's 1,000.

**Tests.** `test_a_hand_over_ends_the_right_of_the_producers_namesake_and_a_late_copy_undoes_none`.
