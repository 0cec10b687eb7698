# `export` and `load` change the digest if two text ids collide

**Open.**

**How it showed.** An independent test of backups moved two ids with the same first choice of code to a new cluster. No
row was lost, but the digests differed, so the manual's check of the move failed.

**The cause.** Which of the two gets that code depends on which arrived first. An export does not keep that.

**What was considered.** A code cannot depend on the set of ids alone, since an id would then lose its code when another
arrives.

`load` cannot restore the codes by its order of sending either. An id keeps its second choice of code after the id that
had the first is gone, and an export then has no trace of that one.

A digest of the texts would not do either. A ring is named for its smallest code, so two colliding ids in one ring can
give it another name, and the digest is then right to differ. Only an input that sets codes would keep both, and that
was not built. It needs no change of the ledger's format.

The manual's check of a move now compares the exports. That is never a false alarm, and also covers flags, sums and
lapsing times, which no digest does.

**Test.** `test_known_bug_a_move_changes_the_digest_of_an_id_that_has_collided` has two clusters with one and the same
row, and two digests. So no `load` of today's exports can be right for both, and a fix needs a new export and a new
input.
