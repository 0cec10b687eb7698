# `load` applied an extract with wide rows beside its whole

**Fixed.**

**How it showed.** An independent test of the fix for [small extracts](load-applies-a-small-extract-again.md) loaded
70,000 links by one command with 40 of them that had a column of 2 KB more. Those counted twice, as in release 0.6.

**Cause.** A file is searched only for the sampled rows of files with far fewer bytes, and its own sample of 1,024 rows
had too few of the extract's. A pipe has no size, and so was searched for none. What nobody had looked for was taken to
be absent.

**Fix.** A sketch now tells a row that it lacks from one that it cannot know of. A file needs `--new` if another of the
command has more rows, and is not known to lack any of its sample.

**Cost.** A file of new rows may need `--new` too, if it has under about a two-hundredth of the distinct rows of a pipe,
or of a file that is not far larger in bytes. Reading the larger file again would clear it. That was not built.

**Tests.** `test_a_wide_extract_is_refused_beside_its_whole` and
`test_an_extract_is_refused_beside_its_whole_in_a_pipe`.
