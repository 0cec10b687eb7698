# A job that overflows its stack kills the nodes at every replay

**Partly fixed.** The job halts and can be replaced. But the nodes that meet the overflow stop, though a job's failure
is promised to leave them up.

**How it showed.** It was suspected from the code, and a row that sends an operator into deep recursion showed it. Its
node aborted, the next generation gave the row to another, and so on at every start. Nothing recorded a failure, so
`status` named none and the job never halted.

**The cause.** Only [panics](../job-failures.md) were caught. An overflow is a signal, from which a thread cannot
unwind.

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

**A node that stayed up could do no background work.** Restores shared their threads with the ledger's checks, repairs
and bulk messages, and an overflow in each of two restores took both threads of a small node. That showed once a
handover had to read the data back: `change-job` waited for ever, and the second test above was stuck in 11 runs of 12.
Restoring, saving and freeing the state now have threads of their own, as many again.

**Cost.** Unlike a panic, each try costs the nodes that meet it a restart. It works only on Linux. An overflow in a
look-up, or in reading a request, still aborts that node at once, but is in no log to be replayed.

**Tried for look-ups.** [A patch](../../experiments/look-up-overflow-fails-the-job.patch) makes an overflow in an answer
the job's failure too. The node then stops with a reason, but the look-up is put to the next generation, so one request
still stopped two nodes of three within 2 s. The thread keeps its worker's lock, so its node cannot stay, for the
reasons below. `known_bug_a_look_up_that_overflows_its_stack_stops_its_node` shows it.

**Why a node cannot safely go on.** `known_bug_a_job_that_overflows_its_stack_stops_the_nodes_that_meet_it` shows that
it stops. We weighed these, and built none:

- *Carry on with a new thread.* The old one stopped at an arbitrary instruction, perhaps in the allocator or in a
  library. It keeps its locks, on which look-ups, saves or the next generation would hang, and all its generation's
  memory. Nor is the signal always an overflow: a job that has touched memory that is not its own may have spoilt the
  ledger's, from which the node votes.
- *Unwind or jump out of the handler.* Rust's frames can be unwound only at calls, and a jump skips the destructors that
  borrowed data relies on. Either is undefined behaviour in the process that holds the log.
- *Grow the stack.* Endless recursion then exhausts the node's memory instead.
- *Have the process execute itself afresh.* That is the same restart, hidden from the supervisor.

Only running the job in a process of its own would keep the promise, and that is a redesign of the engine's boundary.
