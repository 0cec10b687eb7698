# A probe was withdrawn twice, and another never

**Fixed.** No release had it.

**How it showed.** On 128 machines, one replica panicked in epoch 1 of `identity-skewed` with "only a probe is
withdrawn", and started again. The other replica went on announcing, so we saw it only later, in a node's log.

**Cause.** A heavy segment that changes keeps those of its probes whose far ends it still has. But two links can have
one far end. A hub is cut at the key of one of its links, so that link and the chain link lead to the same address. The
plan then kept one ticket twice and lost the other. The lost probe outlived its link. It could panic the job, and by our
reading it could also unite two rings, though no test or run gave a wrong answer.

**Fix.** A plan probes each far end once.

**Test.** `two_links_to_one_address_leave_no_probe_behind_when_changes_trickle_in`. The random tests missed it because
they feed an epoch's changes in a few batches, so a segment was seldom planned three times. This one feeds them singly.

**What is not proved.** A run on 250 machines panicked likewise, in epoch 14. The test gives the same panic, and 3 of 24
small graphs of `identity-skewed` had such a pair of links straight after their load. But those three did not panic in
20 epochs, so we have not reproduced it with that workload.

**The search for others.** [An audit](a-plan-miscounted-its-probes.md) now checks that the probes which wait are exactly
those of the plans, while changes to hubs trickle in. With this fix taken out, it fails at the sixth seed under tiny
limits, but in none of 100 under the default ones. With the fix, it has found no stale probe and no wrong digest.
