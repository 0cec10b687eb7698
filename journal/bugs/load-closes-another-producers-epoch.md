# `load` closed an epoch that a `replay` was still filling

**Fixed.**

**How it showed.** An independent test of the clients loaded flags while an epoch had one vote of two. Half of a ring
was announced as final, and the other part could never finish.

**The cause.** A plain close overrides any votes, and nothing told `load` of a replay.

**The fix.** `load` closes by one vote of one, which the ledger refuses beside the votes of several parts. A replay may
not have voted yet, so each part also keeps a bookmark until it has finished. In either case `load` waits for the close.

**Its cost.** Two more commits for each run of `replay`. After an interrupted replay, loads wait and then fail, until it
is finished or abandoned. A replay that an earlier release began has no such bookmark until it is run again.

**Not chosen.** A part's existing record does not say whether a lone part has ended.

**Tests.** `test_a_load_closes_no_epoch_that_another_producer_is_filling`.
