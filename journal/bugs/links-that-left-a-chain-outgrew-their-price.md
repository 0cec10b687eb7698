# Links that left a chain outgrew their price

**Fixed** for chains. It came with [the new formula](../one-formula-for-memory.md), and was never released.

**Found by** an independent test of that change.

**How it showed.** A node that was full of one chain of sightings reached 98% of its budget as they lapsed in steps. One
that was full of links took 40,000 scattered unlinks, and halted.

**Cause.** Each link that went was priced for its two accounts, but in a chain it parts a whole piece.

**Fix.** It is also priced for 16 of the accounts that have two links, as far as there are such.

**Test.** `a_few_links_that_leave_a_chain_reserve_for_moving_most_of_it`. Both scripts that found it passed, in one run
each.
