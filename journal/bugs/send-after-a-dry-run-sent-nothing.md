# `send` after `count_events` returned with no rows

**Fixed.**

**How it showed.** An independent test of the clients found it. The manual's example, with a `csv.DictReader`, counted
100 events and saved none.

**Cause.** Only `send` remembered which iterators it had read.

**Fix.** An iterator that gives no rows is an error, whoever used it up.

**Cost.** A loop that polls a cursor must send a list, or skip an empty result.

**Test.** `test_rows_that_are_used_up_are_an_error_and_replace_nothing`.
