# `--ignore '*'` turned keyed deletes into links

**Fixed.**

**How it showed.** An independent test of the clients found it. Four of four deleted or lapsed pairs were linked, by
`load` and by Python.

**Cause.** `*` also matched `op` and `until`.

**Fix.** Those two are dropped only by name.

**Test.** `test_ignoring_every_extra_column_keeps_a_keyed_rows_own`.
