# To call off a handover ended the workers that held the last copy

**Fixed.**

Every fragment was lost after a job change's workers had replayed the input. Their checkpoint would have saved it, but
`resume` ended them, even while the data was listed as unreadable.

**Cause.** Only a request for another build [read the data back](job-change-ends-the-last-copy.md), or was refused.

**Fix.** While a handover is under way, `resume` does both too. With none, it ends only the workers of a halted job,
which can never save, since no checkpoint is planned behind a fence. So it still tries a failed epoch again at once.

The refusal is now made when the log is applied, and not by the node that is asked. And it spares a request that has
been granted already: a repeated `change-job` had been told that no handover could begin, though its own had.

**Test.** `to_call_off_a_job_change_does_not_end_the_workers_that_are_saving_the_last_copy`, and
`a_handover_that_has_begun_is_not_refused_when_it_is_repeated_while_data_is_unreadable`.

**Cost.** To call off a handover takes a read-back, in which time the handover may end. It cannot be done while data is
unreadable. The log is applied by another rule, so the ledger's format has changed.
