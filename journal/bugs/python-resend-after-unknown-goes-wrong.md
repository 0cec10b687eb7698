# Sending a batch again after `Unknown` misreported its fate

**Fixed.**

**How it showed.** If the outage lasted through the second call, that raised `Refused` for a batch that the first had
applied. If the rows were an iterator, the second call sent an empty batch under the id, and returned. The Rust client
had the first fault too.

**Cause.** Each call judged only its own attempts, and encoded the rows afresh.

**Fix.** Both clients remember the ids that are in doubt (`_doubts.py`, `doubts.rs`), from before the first attempt, so
that an interrupted call counts too. Only an acknowledgement settles one, or `epoch-closed` if no call could join a
later epoch. In Python the id in the error carries the doubt and the body, so it works on a new client, and the body is
freed with the error. A resend with no rows uses that body, or raises `ValueError` if it has none.

**Tests.** `acceptance/test_python_resending.py`, and three in `client/tests/failover.rs`.
`acceptance/test_python_lost_replies.py` has the case on real nodes.

**Cost.** A small record for each id that is never settled. A process cannot know what an earlier one sent under a name
of the caller's. Nor can a client tell that a proxy repeated an attempt, and passed on the refusal of the second copy.
