# `load` advises a line `end` where that is a row

**Fixed.** CSV with one column of text ids was refused from a pipe, with the advice to end it with a line `end`, even if
it had one. With `--complete` as well, `end` would have been loaded as an account.

**Fix.** For a single column, the advice is to add `--complete` and no line `end`, with the reason.

**Test.** `a_pipe_with_one_column_of_text_is_given_advice_that_works`.
