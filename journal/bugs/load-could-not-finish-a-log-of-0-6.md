# `load` could not finish a log that release 0.6 had begun

**Fixed.**

**How it showed.** An independent test of the fix for [the order of a log](load-lost-the-order-of-pair-changes.md)
killed 0.6 in a load of `pair_changes`. The new program stopped at 192,000 of 1,500,000 links, and blamed another
sender.

**Cause.** It leaves out the rows that a later unlink clears, so a batch had other rows under the same id.

**Fix.** At such a conflict it asks whether the whole batch was applied, without applying it. If so, the rest begins in
a later epoch, so that its unlinks clear those rows. So does the rest of any log with unlinks that is resumed.

**Cost.** A resumed log may take one more epoch. The batches that 0.6 sent keep its faults of order,
as `test_known_bug_the_part_of_a_log_that_release_0_6_sent_stays_out_of_order` shows.

**Test.** `test_a_log_that_release_0_6_began_is_finished_and_its_unlinks_hold`.
