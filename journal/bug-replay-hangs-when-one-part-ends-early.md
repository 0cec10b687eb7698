# `replay --part` hung if one part's rows ended early

**Fixed.**

**How it showed.** A producer stopped voting where its own file ended, and exited with 0. The others waited for ever,
and their acknowledged batches were never announced.

**Cause.** A file does not say how many epochs the others have. Voting on regardless would close empty epochs for ever.

**Fix.** A new kind of vote, `idle=true`: close this epoch if another part asks to. Idle votes alone close nothing, and
the reply says when all are idle. A part whose file has ended casts one in each open epoch until then.

**Tests.** `a_part_whose_rows_end_early_holds_no_other_up`, and `idle_votes_let_others_close_an_epoch_…` in the
ledger's.

**Cost.** A new value in the ledger's votes, whose other values are encoded as before. A part that has ended stays
running, and asks up to ten times a second, at a commit each. If all have finished and only some files are then made
longer, a part with nothing new may see the old idle votes and exit, and must be started once more.

**Not chosen.** One lasting vote, "I have left", would let the part exit at once. But it would outlive the run, and
close the epochs of a later one without that part's rows.
