# Python sent a batch again under a new id after a `410`, and doubled it

**Fixed.**

**How it showed.** A proxy repeated a `PUT` after its id had been forgotten. The client got `410`, began a new session,
and sent the rows again: one call applied them twice.

**Cause.** The client reasoned that its only attempt had been turned away. But one attempt can reach the ledger twice.

**Fix.** A `410` raises `Unknown`, as in Rust, and the next batch begins a new session. That resend had also hidden
sessions that end within ten seconds, when epochs are short. So the client now leaves a session before it can end: when
it closes an epoch 100 beyond the session's last batch, or sees one in the status, which it asks for after a pause of a
quarter of a second.

**Tests.** `test_a_batch_whose_id_is_forgotten_is_not_sent_under_another` and
`test_a_session_is_left_before_the_closes_of_others_end_it`. `acceptance/test_python_lost_replies.py` has the case on
real nodes.

**Cost.** One more request before a batch that follows a pause. A session that does end under a batch now gives an
`Unknown` that cannot be settled.
