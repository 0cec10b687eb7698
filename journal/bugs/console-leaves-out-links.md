# The console leaves out links and flags

**Fixed.**

An independent test of the console counted 136 lines where the 120 accounts that were drawn had 214 links. Nothing led
past the first 12 links of an account.

**Cause.** The picture had only the links by which the search had found its accounts, and the search never followed
`next`.

**Fix.** The search only chooses accounts. `POST /v1/links` then gives all the links among them, and their flags. An
account's own links are listed in pages.

**Test.** `test_a_large_ring_is_drawn_with_every_link_and_flag_and_can_be_explored`.

**Other options.** The page could read every drawn account's links by the older routes, but two hubs would make that
millions of rows.
