# After a restore, a token with other rights had every announcement published again

**Fixed.**

**How it showed.** A review of the keyed chains suspected it, and the test below showed it.

**Cause.** The connector compared the chains in its topics with the restored cluster's by itself. A token that may not
read hears other chains than one that may, or than it did from the last release.

**Fix.** If the two differ, a node compares them.

**Test.** `test_a_token_with_other_rights_repeats_no_announcement_after_a_restore`.
