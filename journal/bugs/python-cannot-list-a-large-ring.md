# Python's `members()` could not list a ring of two million before its epoch was gone

**Fixed.**

With epochs of a second, it got `410` after 20 s and 436,000 members.

**Cause.** It asked for pages of 1,000, and each page is a pass over the whole ring.

**Fix.** It asks for the largest pages, of 10,000. The same ring, on the same three nodes, then took 3.7 s.

**Test.** `test_a_large_ring_is_listed_in_the_largest_pages`.

The work still grows with the square of the ring, so a far larger one outlasts the 20 epochs for which look-ups are
kept. That is the documented `410`, and never a short list. Such rings are for the feed.
