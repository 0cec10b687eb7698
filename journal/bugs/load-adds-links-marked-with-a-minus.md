# `load` added links that a column marked with `-`

**Fixed.**

**How it showed.** An independent test of the clients loaded a file whose column `action` held `+` and `-`. Every row
was added. A column `active` passed too, and one `NA` turned off the check of a column of 1 and 0.

**The cause.** The lists of words that put a default in doubt lacked these, and only an empty cell counted as missing.

**The fix.** The lists have them, and the usual spellings of a missing value count as empty.

**Not chosen.** Refusing every file with both a missing and an extra column would need no lists, but would refuse most
tables of payments. So a column in words that the lists lack is still ignored, with a note.

**Tests.** `test_signs_and_missing_values_do_not_hide_a_column_that_says_otherwise`.
