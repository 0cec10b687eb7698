# A salvage could keep an unpinned batch that the next leader refused

**Fixed.**

A leader logged a batch, and was cut off. The batch's node proposed it to the next leader, where a rival had taken its
room, and so answered `refused`. A salvage of the old leader's disk kept it. A producer that had sent those rows under
another id, as `refused` allows, would have had them in twice. This was found by reading, and then shown on the ledger.

**Cause.** [The rule for unconfirmed batches](bug-salvage-keeps-a-batch-that-was-refused.md) took it that only a pinned
batch can be refused once an attempt of it is logged. But any can be, for want of room or because a holder has
restarted.

**Fix.** If the leader has changed since an unpinned batch was first proposed, such a failure has the outcome `unknown`.
The producer must then keep to that id.

**Test.** `a_batch_that_a_deposed_leader_may_have_logged_is_not_called_refused`.

**Cost.** Around an election, a few batches get `503` and `unknown` in place of a refusal that gives its reason.

**Not chosen.** Leaving out every unconfirmed batch would lose acknowledged ones whose producers cannot send them again.

**Limit.** A node sees no change if its leader is deposed and elected again within one election timeout.
