# The delete of a row with a null stopped the Kafka connector

**Fixed.**

**How it showed.** An independent test of the Kafka connector deleted a row with a NULL account, whose insert had been
set aside. Every start then asked for `REPLICA IDENTITY FULL`, which was set.

**Cause.** Deletes took any null for a column that was not logged, while updates did not.

**Fix.** Both follow one rule. A row that has a value outside the record's key is whole, and its delete is set aside as
its insert was.

**Test.** `the_delete_of_a_whole_row_with_a_null_is_only_set_aside`.
