# `load` could not finish a log that release 0.6 had begun

**Fixed.**

**How it showed.** An independent test of the fix for [the order of a log](load-lost-the-order-of-pair-changes.md)
killed 0.6 in a load of `pair_changes`. The new program stopped at 192,000 of 1,500,000 links, and blamed another
sender.

**Cause.** It leaves out the rows that a later unlink clears, so a batch had other rows under the same id.

**Fix.** At such a conflict it asks whether the whole batch was applied, without applying it.

The batches that 0.6 had sent then still kept its faults of order. An unlink clears a pair whatever it holds. So once
all the files are saved, each pair that the log both unlinks and changes can be sent once more, from its last unlink on,
in a later epoch. That replaced a rule by which every resumed log went on in a later epoch.

At first that was done unasked, for every unlinked pair. An independent test showed that it cleared a link which another
sender had made since. Such a link and a row that has outlived its unlink leave the same sum, so the load now stops, and
needs `--redo-unlinks` or `--skip-loaded`. A log that 0.6 finished has the same faults. A repeat of it noticed them, and
said that nothing was missing. It now names the cause, and takes the first option too.

**Cost.** Such a load reads its files a third time, and takes one more epoch.

**Tests.** `test_a_log_that_release_0_6_finished_out_of_order_is_named_and_can_be_put_in_order`,
`test_an_unlink_that_release_0_6_applied_does_not_clear_a_later_link`,
`test_the_part_of_a_log_that_release_0_6_sent_is_put_in_order` and
`test_a_log_that_release_0_6_began_is_finished_and_its_unlinks_hold`.
