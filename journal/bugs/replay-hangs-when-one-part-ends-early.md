# `replay --part` hung if one part's rows ended early

**Fixed.**

**How it showed.** A producer stopped voting where its own file ended, and exited with 0. The others waited for ever,
and their acknowledged batches were never announced.

**Cause.** A file does not say how many epochs the others have. Voting on regardless would close empty epochs for ever.

**The first fix** was an *idle* vote: close this epoch if another part asks to. Such votes outlived their processes. A
part stood by for all of a later run, was sent home by the votes of an earlier one, or had an epoch closed without its
rows by the vote of a killed process. Mending those took four more kinds of vote, and two cases stayed open. A part
whose plain pipe ended could not stand by, since the pipe might have been cut off. And a part with no new rows could not
tell being the first of a second run from being run again by itself.

**The fix now.** Every part's [bookmark](../bookmarks.md) says how many epochs it has read, and whether its input has
ended. A part that has ended feeds empty epochs, with ordinary votes, as far as any other has read, until all have
ended. A pipe [ends only when it says so](replay-closes-epochs-of-bad-input.md). A part that has ended may be made
longer only with `--last-epoch`, which all parts are given, so a second run needs no guess and no timeout.

Idle votes are gone from the API. The ledger still applies them, because stored logs may hold them.

**Not chosen.** Requiring `--last-epoch` of every part would be less code, but would break every command that worked.
Letting the others vote for a part that has ended would close epochs without its rows if its next file were longer.

**Tests.** `a_part_whose_rows_end_early_holds_no_other_up`, `a_part_whose_pipe_ends_early_holds_no_other_up`,
`a_part_with_no_new_rows_that_comes_first_holds_up_no_second_run` and
`no_epoch_closes_without_a_part_that_had_ended_and_was_killed`.
