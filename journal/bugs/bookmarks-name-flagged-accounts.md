# A token with no rights reads flagged accounts from bookmarks

**Fixed.**

An independent test of tokens and limits recovered five accounts of five from `load`'s bookmarks.

**Cause.** Their names hash rows, and every token could list them.

**Fix.** A token that may not read sees only those that it may set. The last 10,000 places are also divided among the
inputs.

**Test.** `test_a_token_that_may_not_read_sees_only_the_bookmarks_that_it_may_set`.

**Cost.** Senders of one input still see each other's.
