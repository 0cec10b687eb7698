# The first rule for repeats had four faults

**Fixed.**

**How it showed.** An independent test of the unreleased change, with a real Debezium, found these.

| Fault | Cause | Fix |
|---|---|---|
| A truncation kept 68 rows of a snapshot that it had passed. | Only changes were compared with it. | A snapshot's row is too. |
| A MySQL transaction that made its first change again, over a second later, lost it. | That passed for another server's repeat. | At a later offset of a file with the same number, it is new. |
| Repeats after an upgrade brought back truncated rows. | The truncation of format 6 had no commit. | Its place stands for that. |
| `--soft-deletes FIELD!=TIME` dropped new rows of MySQL. | The snapshot and the log spell a time differently. | Times are compared as instants. |

**Tests.** `a_truncation_takes_the_rows_of_a_snapshot_that_it_has_passed`,
`a_transaction_may_make_its_first_change_again_after_a_pause`,
`a_change_from_before_the_truncation_of_format_6_stays_out`,
`a_mark_of_deletion_is_read_by_its_type_and_a_far_time_is_never_guessed`.
