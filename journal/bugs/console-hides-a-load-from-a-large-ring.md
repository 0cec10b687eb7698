# The console hid an unfinished load from large rings and lone accounts

**Fixed.**

**How it showed.** An independent test of the console killed a load, and saw a partial ring of 200 with no warning.

**Cause.** The console took `loading` from the evidence, which it reads only for rings of 2 to 120 accounts.

**Fix.** The other two views take it from `POST /v1/links`.

**Cost.** One more request for an account that is in no ring.

**Test.** `test_a_ring_of_any_size_says_that_a_load_was_unfinished`.
