# Guessing in a replay froze a node

**Fixed.**

**How it showed.** An independent test of the ledger killed 24 nodes of 49 while the open epoch had 50,000 batches. None
of the rest served for over 45 s.

**Cause.** A member guessed whenever its queue was empty, which in a replay is after every 256 batches. Each guess went
through all the remaining final batches, and searched a list for each. A leader also guessed when no member may, such as
before the first checkpoint, because it keeps the foreseen state for its forecasts.

**Fix.** A member guesses only once it has fed every final batch, and only when guessing is allowed. Guessed batches are
in a map. The epoch is now announced at once.

**Tests.** `reproductions/fixed/guessing_in_a_replay_freezes_a_node_for_minutes.py`, which runs only when named, since
it needs 49 nodes, and `not_even_the_leader_guesses_before_the_first_checkpoint`.
