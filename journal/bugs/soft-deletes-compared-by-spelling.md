# `--soft-deletes` compared its value by spelling

**Fixed.**

**How it showed.** An independent test of the connector used MySQL and Debezium. Under `deleted=true` every deleted row
stayed linked, since Debezium writes 1. Under `valid_to!=9999-12-31` no row was linked. Neither stopped the connector.

**Cause.** The cell's text was compared with the value, and a value that no cell could equal went unnoticed. The field
was also left out of the check for marks, which had stopped release 0.6.

**Fix.** Truth values, numbers and times are compared by value, and a text without its padding. The connector stops if
the value cannot have the cell's type, or differs only in case. Under `=`, a cell that is unequal is still judged as a
mark.

**Tests.** `a_mark_of_deletion_is_read_by_its_type_and_a_far_time_is_never_guessed` and
`a_keyed_row_that_is_null_marked_or_unreadable_takes_back_its_old_link`.
