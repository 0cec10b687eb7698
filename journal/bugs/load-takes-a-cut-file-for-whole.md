# `load` took a gzipped pipe, or a file that was cut inside a row, for whole

**Fixed.**

**How it showed.** An independent test of the clients found it. `writer | gzip | tidewater load -` loaded 500 of 1,000
links as final when the writer died. A file that was cut inside 123456 linked the stranger 123.

**The cause.** The end of a gzip stream counted as the writer's mark, a regular file was always trusted, and the start
of the id `endre` passed for the line `end`.

**The fix.** Only the line `end` marks CSV. A last line with no line break needs `--complete` if the job would also take
a longer one.

**Its cost.** `cat file.gz | tidewater load -` needs `--complete`, and so do many files that an editor saved with no
last line break. A regular file that is cut just after a row still looks whole.

**Not chosen.** Refusing every unended line would also refuse rows that end in a delta, which are certainly whole.

**Tests.** `test_csv_that_may_have_been_cut_off_needs_the_users_word`.
