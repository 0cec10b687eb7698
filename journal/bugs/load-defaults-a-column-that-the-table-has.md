# `load` added the removals of a partitioned table, and flagged its cleared accounts

**Fixed.**

**How it showed.** An independent test of a fraud team's daily work found it. Tables in folders such as `delta=-1` gave
100 links in place of 10. A column `deltas` or `flagged` was ignored with the same result, and with `--columns` a `sum`
of 250 in money became 250 links.

**The cause.** A column that the header lacked got its default, whatever else the file said.

**The fix.** A folder gives its value. An ignored column refuses the file if its name, or all its values, look like the
missing one's. With `--columns`, `sum` and `epoch` are refused too. `--ignore` is the user's word that a column means
nothing.

**Its cost.** Ignored columns are read until their first value that the missing one could not hold. The lists of names
and words are short, so a column that says the same in other words still gets only a note.

**Not chosen.** Refusing every file with both an ignored and a missing column is simpler. But it refuses
`from,to,amount`, and if `--columns` excused it, a labelled table would still flag all its accounts.

**Tests.** `test_a_partitioned_table_gives_its_column_from_its_folders`,
`test_no_default_is_given_while_another_column_may_say_otherwise`.
