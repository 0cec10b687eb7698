# Python did not know the input `pair_changes`

**Fixed.**

**How it showed.** An independent test of the clients found it. It asked for `delta`.

**Cause.** The input was missing from the client's list.

**Fix.** It is there.

**Test.** `test_python_knows_the_columns_of_pair_changes`.
