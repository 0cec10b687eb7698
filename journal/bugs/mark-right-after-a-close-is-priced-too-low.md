# A row of `ignored` that comes right after a close is priced too low

**Fixed.**

**Found by** the project's own test run.

**How it showed.** `half_full_cluster_refuses_to_ignore_its_busiest_account.py` had its row taken in 7 runs of 24, and
in none of 8 after a pause of 3 s. A bare majority would have had no room for it.

**Cause.** Rows of `ignored` and `hub_limits` were priced only by the survey, which sees an epoch's links when the next
one begins. That may be after the announcement.

**Fix.** While the open epoch has such a row, every link or sighting of a closed epoch that is not yet surveyed is
priced as cut, and as parting an account.

**Cost.** On a tight cluster, such a row may have to wait until a large epoch has been computed.

**Test.** `a_mark_or_a_limit_reserves_for_the_links_of_a_closed_epoch_that_is_not_yet_surveyed`.
