# `load` took cut-off input for the whole, and then applied its rows twice

**Fixed.** It was never released.

**How it showed.** `load -` succeeded on a pipe whose writer had died, even in the middle of a number. The whole input
had another hash, so loading it applied the first rows again. A file that had been added to did the same.

**Fix.** A pipe must mark its end, as it must for `replay`, and so must an Arrow stream. Each file's record also holds a
short hash of each of its first 16 rows, and a different file that agrees with those is refused. A last row with no line
break is left out of the comparison, since it may be cut short.

**Not chosen.** Sending only the rest of the longer file would be kinder. But a row that was cut short has been applied
wrongly by then, and the user must hear of it.

**Tests.** `input_that_may_have_been_cut_off_is_refused_until_it_says_that_it_is_whole` and
`a_longer_or_shorter_version_of_a_loaded_file_is_refused`.
