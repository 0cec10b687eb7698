# `replay --part` hung if one part's rows ended early

**Partly fixed.** It is fixed for files, and open for pipes.

**How it showed.** A producer stopped voting where its own file ended, and exited with 0. The others waited for ever,
and their acknowledged batches were never announced.

**Cause.** A file does not say how many epochs the others have. Voting on regardless would close empty epochs for ever.

**Fix.** A new kind of vote, `idle=true`: close this epoch if another part asks to. Idle votes alone close nothing, and
the reply says when all are idle. A part whose file has ended casts one in each open epoch until then.

**What that broke.** Two ways of announcing epochs without a part's rows, which is worse than the hang.

- A pipe whose writer had died looked finished. Nothing in the format marks its end, so a part now stands by only after
  a regular file. After a pipe it votes `idle=stopped`, which keeps the epoch open, says so, and exits. Test:
  `no_epoch_closes_without_a_part_whose_pipe_was_cut_off`.
- A part that missed the end of its run, because another had begun the next at once, voted idle again, and stood by for
  all of that run. It now votes once in each epoch, and then only asks. Test:
  `a_part_that_misses_the_end_of_its_run_does_not_stand_by_for_the_next`.

**Still open.** A pipe that really does end early holds the others up, until a file with only the header is replayed for
its part: `known_bug_a_part_whose_pipe_ends_early_holds_the_others_up`. And as before, a pipe that is cut between two
rows closes the epoch that it was in with the rows that came. Both would take an end mark in the format.

**Tests.** `a_part_whose_rows_end_early_holds_no_other_up`, and `idle_votes_let_others_close_an_epoch_…` in the
ledger's.

**Cost.** A new value in the ledger's votes, whose other values are encoded as before. A part that has ended stays
running, and asks up to ten times a second, at a commit each. If all have finished and only some files are then made
longer, a part with nothing new may see the old idle votes and exit, and must be started once more.

**Not chosen.** One lasting vote, "I have left", would let the part exit at once. But it would outlive the run, and
close the epochs of a later one without that part's rows.

**Also open.** Votes name no run. If a part with no new rows is the first to reach a second run, the idle votes that
ended the first tell it that all are idle, and it exits. The others then wait until it is run again:
`known_bug_a_part_with_no_new_rows_that_comes_first_holds_up_a_second_run`. Its vote cannot be told from a resend.
