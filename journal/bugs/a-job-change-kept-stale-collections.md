# A job change kept collections that the old functions had made

**Fixed.** The cluster refuses such a job change before anything changes.

**How it showed.** By reading the design. Take a job that sums amounts, and has been paid 5. After a `change-job` to a
build that doubles each amount, a payment of 7 makes the total 19. The old build gives 12 from scratch, and the new
one 24.

**Cause.** A job change restores the old build's keyed states. For collections those are indexes, aggregates and
outputs, which hold the old functions' results. Their names were checked, but an edited closure changes no name.

**Fix.** The node that takes the request builds its own dataflow once more, and refuses if a collection in it keeps
state. The running job decides, so a job that was written with streams can still change to one with collections. A
halted job may have no digest for an `upgrade` to compare, so `change-job --same-so-far` lets the operator declare that
the kept results still hold. That declaration is not checked.

A restore from a backup also gave the old states to any build. It now takes the same flag, and refuses another build
without it.

Rebuilding was the other option. It needs all input as it was sent, since the function that makes a row of a record may
be the one that changed, and records do not cancel as rows do.

**Test.** `collections.rs` in the suite `builds`.
