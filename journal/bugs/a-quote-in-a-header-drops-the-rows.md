# A quote inside a name of a CSV header dropped the rows of an acknowledged batch

**Fixed.**

**How it showed.** An independent test of the clients found it. With an ignored column `screen (")`, a batch, `load` and
`replay` each succeeded with 0 of 1,000 links.

**The cause.** The search for the header's end opened a quote anywhere, and the splitter only at the start of a field.
So later lines became part of the header's text, of which only the first record was read.

**The fix.** Both follow the splitter's rule. The separator is not yet known during the search, so any text that is
still left after the header refuses the input.

**Tests.** `a_header_never_swallows_rows`.
