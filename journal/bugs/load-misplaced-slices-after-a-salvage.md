# `load` misplaced its slices after a salvage

**Fixed.**

**How it showed.** An independent test of salvages ran the same loads again after a batch was lost. A lost link came
after its unlink, a flag shared an epoch with its clearing, and an epoch was called final without its rows. With a token
that may only send, none of the guards worked.

**Cause.** `load` closed the very epoch that a lost batch belonged in, and judged the first slice of a file without the
files before it. Only the last cluster of a line was marked as having ordered rows, and senders could not see those
marks.

**Fix.** `load` never closes the last old epoch of an ordered file while it sends it. It closes an epoch that an earlier
file has used, and any that a kept batch is ahead of. Every earlier cluster is marked, and every sender sees the marks.

**Tests.** The scripts in `reproductions/fixed` whose names begin with `load_after_` and `a_senders_dated_loads`.

A second test found that a resumed load forgot the epochs of the files that it skipped. Those now count too, as
`load_that_resumes_after_a_salvage_joins_a_flag_and_its_clearing.py` shows.
