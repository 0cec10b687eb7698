# A path of four links is too far

**Fixed.**

An independent test of answers got `422` in a graph of 540,002 links.

**Cause.** The search paid again for the first links of a hub each time that its allowance grew. A search for a flag
paid a level's least cost twice. Both paid again for each link back to the level before.

**Fix.** Each pays once.

**Test.** `links_that_are_read_again_are_not_paid_for_again`, `a_level_with_a_small_hub_costs_no_more_than_another`.
