# `replay --part` hung if one part's rows ended early

**Partly fixed.** Two cases are left, and each is shown below to have no fix.

**How it showed.** A producer stopped voting where its own file ended, and exited with 0. The others waited for ever,
and their acknowledged batches were never announced.

**Cause.** A file does not say how many epochs the others have. Voting on regardless would close empty epochs for ever.

**Fix.** A new kind of vote, `idle=true`: close this epoch if another part asks to. Idle votes alone close nothing, and
the reply says when all are idle. A part whose file has ended casts one in each open epoch until then. The tests are
`a_part_whose_rows_end_early_holds_no_other_up`, and `idle_votes_let_others_close_an_epoch_…` in the ledger's.

**Not chosen.** One lasting vote would let the part exit at once. But it would outlive the run, and close the epochs of
a later one without that part's rows.

## Where does a pipe end?

A pipe whose writer has died looks finished. So one that was cut between two rows closed its epoch with the rows that
had come. And a part cannot stand by after a pipe, or it would let the others close later epochs without its rows
(`no_epoch_closes_without_a_part_whose_pipe_was_cut_off`). So one that really ended early held the others up.

A workload may now be *framed* by the lines `begin` and `end`, as `generate --framed` writes it. The first line is what
makes the absence of the last mean something. If a framed file or pipe breaks off, `replay` fails and leaves that epoch
open, and if it ends, its part stands by. The tests are
`a_framed_pipe_that_is_cut_between_two_rows_leaves_their_epoch_open` and
`a_part_whose_framed_pipe_ends_early_holds_no_other_up`.

**Plain CSV cannot be helped.** Assume that a whole plain workload in a pipe must have its last epoch closed, as
`replay -` is specified to, and that the reader learns nothing but the bytes. Every prefix of a workload that ends with
a row is a whole workload too, so the cut one and the whole one are the same input. For the same reason its part cannot
both stand by and not. The tests are `known_bug_a_pipe_that_is_not_framed_is_taken_to_end_where_it_is_cut` and
`known_bug_a_part_whose_plain_pipe_ends_early_holds_the_others_up`. `generate` does not frame by default, since other
programs read its output as CSV.

## Which run is a vote from?

Idle votes outlived their processes, in three ways.

- A part that missed the end of its run, because another had begun the next at once, voted idle again, and stood by for
  all of that run. It now votes once in each epoch, and then only confirms (`idle=still`):
  `a_part_that_misses_the_end_of_its_run_does_not_stand_by_for_the_next`.
- A part with no new rows that came first to a second run was sent home by the votes that had ended the first, and the
  others waited. Each part now begins with `idle=starting`, which makes the votes of a finished run lapse:
  `a_part_with_no_new_rows_that_comes_first_holds_up_no_second_run`.
- The idle vote of a run that was killed closed an epoch of the next without that part's rows. After a `starting`, an
  idle vote counts only once its part has confirmed it: `no_epoch_closes_by_the_idle_vote_of_a_run_that_was_killed`.

**What is left.** Assume that a part may be run again by itself, as after a crash, and must then end, and that parts may
start any time apart. A part with no new rows that finds a finished run cannot tell that case from being the first of a
new run, so at some time it must exit in both. Nor may it leave a vote behind, since its next file may be longer. It
waits 10 s for another part, takes its vote back (`idle=left`), and says so. The test is
`known_bug_a_part_with_no_new_rows_that_comes_long_before_the_others_holds_them_up`.

## Cost

New values in the ledger's votes, whose other values are encoded as before. Each part makes one more commit as it
starts. One that has ended stays running, and asks up to ten times a second, at a commit each. One that is run again by
itself, after all have finished, takes 10 s longer.
