# `--soft-deletes` dropped every row that is valid to 9999

**Fixed.**

**How it showed.** An independent test with a real Debezium had `valid_to = '9999-12-31'` in a `timestamp`. No row
became a link.

**Cause.** Debezium writes that time as a number, and the mark was judged as raw JSON.

**Fix.** The field is converted by its type. A number that is no recent time in any unit, or a time in the future or
before 1971, stops the connector until `FIELD!=VALUE` says what live rows have.

**Tests.** `a_mark_of_deletion_is_read_by_its_type_and_a_far_time_is_never_guessed`.
