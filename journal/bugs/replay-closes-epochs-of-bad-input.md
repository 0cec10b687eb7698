# `replay` closed epochs of input that was cut off or out of order

**Fixed.**

**How it showed.** CSV that was cut off between two rows had its last epoch announced with half its rows. A file that
was sorted as text (0, 1, 10, 11, 2…) had nine epochs announced wrongly before it was refused. One row with a Unix time
for its epoch closed 793 empty epochs in 10 s.

**Fix.** The end of the input closes nothing. The last epoch closes at a line `end`, at the end row that `generate`
writes, or with `--complete`. A regular file is read through once before anything is sent. More than 1,000 empty epochs
in a row are refused without `--last-epoch`.

A pipe is a stream, in which a row of a later epoch is the writer's word that the earlier ones are whole. `replay`
checks its first second, or 4M rows, before it sends anything, which covers `sort file | replay -` for files of that
size.

**Why an end row.** `generate | replay` must work with no flags, and other programs read `generate`'s output as CSV. The
lines `begin` and `end`, or a blank line, would break their parsers. A last row with a delta of `+01` would break those
that compare text. A link from an account to itself is a valid row with no effect, and it also names the last epoch when
that is empty. Only a program that counts rows sees a difference.

**Tests.** `a_workload_that_is_cut_between_two_rows_leaves_their_epoch_open` and
`replay_sends_nothing_of_a_workload_that_it_will_refuse`.
