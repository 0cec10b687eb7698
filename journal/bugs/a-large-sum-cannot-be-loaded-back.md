# An export with a sum of over a million cannot be loaded back

**Fixed.**

**How it showed.** An independent reading of the manual found that `load` is to read every export of an input back, but
a `sum` only up to a million. On a real node, a pair with a sum of 1,000,001 was exported, and that file was refused.

**Cause.** A row of `links` adds 1 or -1, so `load` sends a sum as that many rows. It takes a larger one for a mistake.

**Fix.** The refusal names `--allow-large-sums`, which lifts the limit. It stays the default, since a column of amounts
that happens to be named `sum` would send billions of rows. A row that carries a whole sum would change the job's input.

**Cost.** None.

**Test.** `test_an_export_with_a_sum_of_over_a_million_is_loaded_on_the_users_word`.
