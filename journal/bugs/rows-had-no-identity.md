# Repeated rows counted twice, and a moved sighting kept its old pair

**Fixed** for rows that have a key.

**How it showed.** A small extract of a loaded file passed for new, so a later removal left its link. Overlapping files
and racing loads did the same. An update that moved a sighting left both pairs linked. A delete whose insert had never
come left a sum of -1, and the next insert linked nothing.

**Cause.** A row of `links` is a change with no identity, so nothing can tell a repeat from a new row. `load` and the
connector guessed, from samples and from remembered events.

**Fix.** The input `keyed_links`, `load --key` and `send_keyed`. [The design](../keyed-rows.md) has the rule.

**Tests.** `keyed_rows_match_the_model_however_they_come`, `an_unlink_and_then_a_delete_leave_no_debt`,
`test_overlapping_files_extracts_sorted_copies_and_racing_loads_count_each_row_once` and
`test_a_keyed_sighting_that_is_moved_or_shortened_takes_back_its_pair`.
