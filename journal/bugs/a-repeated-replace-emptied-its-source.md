# `send_keyed(replace=True)` emptied its source when it was called again

**Fixed.**

**How it showed.** An independent test of the clients found it. The rows were a progress bar around a cursor. After a
failure the same call sent no row, sent the floor, and returned: 0 of 1,000 links were left.

**Cause.** The call trusted the bar's length, and never counted the rows that it gave.

**Fix.** Anything but a list or a table is read whole first, and must give as many rows as its length says. A floor that
is refused after the rows are saved now raises `Unknown`.

**Test.** `test_rows_that_are_used_up_are_an_error_and_replace_nothing`.
