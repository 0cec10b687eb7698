# `salvage` names too late an epoch to resend from

**Fixed.**

The survivor was a leader that had been cut off just before it logged a close. The others went on acknowledging batches
in that epoch. The report named the next, so a producer that followed it lost them.

**Cause.** The report gave the epoch that is open at the end of the best log, and so counted closes that never
committed.

**Fix.** It gives the epoch that was open at the last entry known to have committed. It also has one figure to act on,
`resend_from_epoch`, which takes in the missing batches too.

**Test.** `a_close_that_never_committed_does_not_move_the_epoch_to_resend_from`, in the ledger's tests.

**Cost.** A producer may resend an epoch more than it needed to, which applies nothing twice.
