# Python leaves a pinned table half applied

**Fixed.**

An independent test of the clients closed the epoch between two pieces.

**Cause.** Nothing marked the epoch, and the resend was pinned too.

**Fix.** The epoch says `loading`, and the rest join later epochs. If no piece is in, the table is refused.

**Test.** `test_a_pinned_table_is_refused_whole_or_finished_when_its_epoch_closes`.

**Cost.** An unfinished table leaves `loading` on.
