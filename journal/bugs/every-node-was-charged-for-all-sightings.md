# Every node was charged for the whole cluster's awaited sightings

**Fixed** for sightings and keyed rows. Rows of `pair_changes` that are no sightings are still charged so.

**Found by** a review of the design, after real machines had refused a large epoch with most of their memory free.

**Cause.** One keeper has all the pairs of a busy account. So each node reserved 80 bytes for every awaited sighting of
the cluster, which is 4.5 GiB for 60M, however many machines there are.

**Fix.** Each worker counts the rows that have reached it. It is charged for those, and for as many as would be missing
if every worker had as many. So the charge is the same as before while rows are on their way, or if they are all of one
device, and nearly nothing once even rows have arrived. Keyed rows come by their keys, and serve as a sample of their
pairs' keepers.

**What is left.** This was 4.5 GiB of a forecast of 12. The price of each new sighting is as it was.

**Test.** `awaited_rows_are_charged_to_one_keeper_only_if_they_may_all_be_on_it`.
