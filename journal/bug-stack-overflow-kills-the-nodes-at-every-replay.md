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

**That fix at first hung the nodes** if the job was printing as it overflowed. The sleeping thread kept the lock on
standard error, and the control thread waited for it at its next line of log. Two nodes of three stayed so for good, and
no supervisor restarts a process that is alive. The log now has a lock of its own. In case of any other, a node that has
lost a thread is ended by `SIGALRM` if its control thread does not run for 5 s. That has a handler, since the first
process of a container ignores it otherwise. The test is `an_overflow_in_the_middle_of_printing_hangs_no_node`.

**Cost.** Unlike a panic, each try costs the nodes that meet it a restart. It works only on Linux. An overflow in a
look-up, or in reading a request, still aborts that node at once, but is in no log to be replayed.

**Not chosen.** The node could carry on with a new thread. But the old one keeps its locks, on which look-ups and saves
would hang, and all its generation's memory.
