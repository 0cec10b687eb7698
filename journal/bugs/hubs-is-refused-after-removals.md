# `hubs` is refused after early removals

**Fixed.**

An independent test of answers got `422` with one ignored account and 13,000 sums of -1.

**Cause.** Accounts were ranked by a bound that counts such sums, and the read gave up if that settled nothing.

**Fix.** It then counts every account that has a cut link, beside those with the most links that connect.

**Test.** `hubs_are_found_among_any_number_of_pairs_that_were_only_removed`.

**Cost.** That reads all those accounts' links, in bounded parts.
