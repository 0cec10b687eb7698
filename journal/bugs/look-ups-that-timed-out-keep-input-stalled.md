# A burst of look-ups stops all input, long after the last has timed out

**Fixed.**

400 look-ups of a hub's links kept a batch of one row waiting for 90 s.

**Cause.** Answers were worked out in the one queue that also codes batches, whether or not anyone still waited.

**Fix.** Answers have threads of their own, and questions wait in the member, where they can be
[withdrawn](abandoned-reads-exhaust-memory.md). Questions of different names take turns. One that has had no turn in
5 s is refused, and its reader gets `429`. A member tells the asker of a question that has waited or run for a second,
and the asker then waits 10 s more. Otherwise a full queue would begin each question just as its asker gave up.

**Tests.** `of_too_many_readers_some_are_answered_the_rest_refused_and_little_work_is_wasted`, and
`questions_of_readers_who_have_gone_are_dropped_and_hold_no_batch_up`.

**Cost.** Four to eight more threads. A busy node may take 16 s to fail one step of a look-up, where it took 5. Readers
are not told apart, so a crowd can cause `429` for another reader's question of the same name.
