# Timer epochs pile up without bound during a stall

**Fixed.**

With an epoch every 100 ms and 1,000 workers, two minutes of pauses left 1,190 closed epochs, which took 22 to 36 s to
compute once the faults had stopped.

**Cause.** Input is refused at 20 unannounced epochs, but the leader's timer closed epochs regardless, and even an empty
one costs a round of every worker.

**Fix.** The timer skips its turn while input is refused for that reason (`holds_epoch_timer` in
`cluster/src/admission.rs`). It still closes every epoch up to the last that has acknowledged input, and a request to
close is never held. A checkpoint that is cut at the open epoch needs no exception, since the backlog must be computed
before it anyway, and a handover waits only for closed epochs.

**Tests.** `timer_epochs_do_not_pile_up_during_a_stall_whoever_leads`, which asserts on the backlog, and
`a_timer_that_waits_holds_back_neither_acknowledged_input_nor_a_request_to_close`.

**Cost.** An epoch's number no longer follows the clock through a stall, or while the job is halted.
