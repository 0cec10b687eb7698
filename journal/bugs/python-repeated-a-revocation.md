# The Python client hung up on a revocation, and repeated it

**Fixed.** It allows the reply 5 s more than any other.

**How it showed.** One call of `tokens.revoke` left three entries in the audit log, two of them with the status 499.

**Cause.** The client leaves a node that is silent for 2 s, and a revocation's reply takes 5 s.

**Test.** `test_the_python_client_waits_for_a_revocation_and_does_not_repeat_it`.
