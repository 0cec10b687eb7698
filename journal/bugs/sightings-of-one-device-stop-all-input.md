# The sightings of one device stopped all input

**Fixed.**

**How it showed.** An independent test of [the reserve for a hub's lapse](lapse-of-one-hub-is-reserved-on-one-worker.md)
sent a million sightings of one device to five nodes of 1 GiB. They then refused every row. The forecast was 1,287 MiB,
and the real peak under 450.

**Cause.** That reserve charged the whole cluster's part of the lapse to the keeper's node, and only after the rows were
acknowledged.

**First fix.** The keeper said what each worker would need. But if a hub limit cut the device, all input was still
refused. The keeper's own part, at 170 bytes a sighting, was taken for a sample of every worker that its node might get.
And the other nodes took sightings until the keeper's node was over the limit, which was the same for all input.

**Fix.** [Every worker prices its share of the sum](../reserving-for-a-lapse.md), and the busiest keeper's part counts
once. Sightings are refused as soon as any node is over the limit, and other input has a tenth of the budget more.

**Cost.** Other input can take the forecast of a lapse to 90% of the budget. A spare does not know that margin, and
refuses all input while sightings are refused.

**Test.** `the_keeper_of_a_cut_devices_sightings_is_not_taken_for_a_sample_of_all_workers`,
`a_standing_reserve_refuses_the_input_that_builds_it_up_before_any_other`, and
`reproductions/fixed/sightings_of_one_device_stop_all_input.py`, also with `--limit`.
