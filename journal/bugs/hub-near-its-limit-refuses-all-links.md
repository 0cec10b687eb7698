# A hub near its limit gets all links refused, and the row that would lift the limit

**Partly fixed.** A batch that names such a hub is still refused.

**Found by** an independent test of [the reserves](../reserving-for-the-stages.md).

**How it showed.** Three half-full nodes of 512 MiB had a hub of 900,000 links and a limit of a million. They refused
every row of `links`, and also a higher limit.

**Cause.** Any row was priced as taking a hub across a limit that was up to a half away, and as releasing it though
nothing was cut.

**Fix.** A worker combines its samples of a hub, and asks whether the awaited rows could bridge the gap. A large hub
counts as cut only if the worker owns enough accounts with cut links. The survey's own note of that was not used, since
it can be 64 epochs old.

**Test.** `a_link_reserves_for_an_account_that_it_may_take_over_the_limit`.

The same showed with 9,000 devices of 90 links and a limit of 100. So nothing counts as released on a worker that knows
of no cut link, and small accounts that may cross a limit are taken to be spread over the workers.

**A second fix** is for a hub within about 8% of its limit, which the survey cannot tell from one that is at it. If that
hub was too costly to cut, all links were still refused, since a job sees only how many rows have been acknowledged. Now
a node that has no room for the worst has the job *vet* each offer: read it, and reserve for the hub only if a row names
it. Once the worst has fitted, every node keeps room for it until those epochs are computed, since any may have taken
such a row.

**Argued only.** Telling every worker a hub's exact degree would narrow the 8%, but a hub at its limit would still stop
all links. If only the node that took a row kept room for it, two nodes could take rows for two hubs.

The workers now [share exact counts](../reserving-for-a-lapse.md), which could carry those degrees. We still left them
out. The 8% is also what covers batches that several nodes take at once, each of which stays short of the limit.
`known_bug_a_link_is_priced_for_cutting_a_hub_that_it_cannot_take_across_its_limit` shows what remains.

**Cost.** Offers are decoded only while the worst does not fit. A batch with one row that names the hub is refused
whole. If the hub comes within reach in the middle of an epoch, the rest of that epoch is refused.

**Tests.** `vetted_rows_reserve_for_a_hub_at_its_limit_only_if_they_name_it`,
`where_the_worst_does_not_fit_only_the_rows_that_could_cause_it_are_refused` and
`room_for_the_worst_is_kept_by_every_node_until_the_rows_that_may_cause_it_are_computed`.
