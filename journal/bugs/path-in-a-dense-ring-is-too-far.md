# A short path in a dense ring was too far

**Fixed.**

**How it showed.** An independent test of reads got `search-limit` for a flag four links away, among 810,000 links.

**Cause.** A search paid for a link from both of its ends, unless it had reached an account by that very link.

**Fix.** Both searches know each account's depth, and pay only at the end from which they read a link first.

**Cost.** A search that gives up may have read twice as many ends of links.

**Test.** `a_link_is_paid_for_from_one_of_its_ends`.
