# Timer epochs pile up without bound during a stall

**Open.** No fix has been tried.

**How it shows.** With an epoch every 100 ms and 1,000 workers, two minutes of pauses left 1,190 closed epochs, which
took 22 to 36 s to compute once the faults had stopped.

**The cause.** Input is refused at 20 unannounced epochs, but the leader's timer closes epochs regardless
(`ledger/src/raft/leader.rs`), and even an empty one costs a round of every worker.

**The test** is
[`timer_epochs_pile_up_during_a_stall.py`](../reproductions/open/timer_epochs_pile_up_during_a_stall.py). It asserts on
the backlog, so a fast machine fails it too.

**The fix to try.** The ledger now knows what has been announced, so it can skip the timer's close while too many epochs
are unannounced and the open one is empty. It must still close an epoch at which a checkpoint is cut, or for which a
handover waits. An epoch's number would then no longer follow the clock through a stall.
