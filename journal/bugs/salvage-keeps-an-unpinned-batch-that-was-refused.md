# A salvage could keep an unpinned batch that the next leader refused

**Fixed.**

A leader logged a batch, and was cut off. The batch's node proposed it to the next leader, where a rival had taken its
room, and so answered `refused`. A salvage of the old leader's disk kept it. A producer that had sent those rows under
another id, as `refused` allows, would have had them in twice. This was found by reading, and then shown on the ledger.

**Cause.** [The rule for unconfirmed batches](salvage-keeps-a-batch-that-was-refused.md) took it that only a pinned
batch can be refused once an attempt of it is logged. But any can be, for want of room, because a holder has
restarted, or because other rows have taken its id.

**Fix.** If a node has entered a later term since it first proposed an unpinned batch, any failure has the outcome
`unknown`. The producer must then keep to that id. Otherwise the refusal committed in that very term, so every log that
has a copy of the batch has the refusal first. A forwarded batch was already never refused but for a closed epoch or a
taken id, and the second of those now needs the same term too.

**The first fix had two holes.** It counted the changes of leader that the node saw, and it sees none if the same one is
elected again before its lease runs out. And it took a taken id to hold for every copy, though a deposed leader's log
may give the id to the batch that lost it.

**Tests.** `a_batch_that_a_deposed_leader_may_have_logged_is_not_called_refused`,
`a_batch_is_not_called_refused_if_its_leader_is_elected_again_unnoticed` and
`a_batch_that_a_deposed_leader_may_have_logged_is_not_refused_for_its_id`.

**Cost.** Around an election, a few batches get `503` and `unknown` in place of a refusal that gives its reason.

**Not chosen.** Leaving out every unconfirmed batch would lose acknowledged ones whose producers cannot send them again.
Going by the term of the refusing entry is not enough: a leader that lacks that entry may log the batch, before a later
one commits the refusal.
