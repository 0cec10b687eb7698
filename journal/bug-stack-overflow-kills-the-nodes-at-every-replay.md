# A job that overflows its stack kills the nodes at every replay

**Fixed.**

**How it showed.** It was suspected from the code, and a row that sends an operator into deep recursion showed it. Its
node aborted, the next generation gave the row to another, and so on at every start. Nothing recorded a failure, so
`status` named none and the job never halted.

**The cause.** Only [panics](job-failures.md) were caught. An overflow is a signal, from which a thread cannot unwind.

**The fix.** If the signal comes in an operator, a save or a restore, its handler puts that thread to sleep for good.
The node reports the job's failure in the usual way, and stops once the ledger has ended that generation. So the job
halts at the second try, and `change-job` or `upgrade` cures it. A node stays up if the job has halted with nothing to
compute, since an overflow in a restore would come again at each start.

**The tests** are `a_row_that_overflows_the_stack_halts_the_job_and_is_cured_by_a_job_change` and
`a_job_that_overflows_its_stack_in_a_restore_halts_and_can_be_replaced`.

**Cost.** Unlike a panic, each try costs the nodes that meet it a restart. It works only on Linux. An overflow in a
look-up, or in reading a request, still aborts that node at once, but is in no log to be replayed.

**Not chosen.** The node could carry on with a new thread. But the old one keeps its locks, on which look-ups and saves
would hang, and all its generation's memory.
