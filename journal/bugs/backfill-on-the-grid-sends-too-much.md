# On the grid, a backfill sends more than its budget

**Fixed.**

**How it showed,** in the simulator only, with `--overload --sparse`, which keeps a small cluster to the grid of one of
over 128. Three of 300 seeds (88000160, 88000293 and 88000300) failed as `waste`, with 155 to 161% of the bytes that are
needed. What is needed already [counts a relayed byte twice](../finite-resources.md).

**The cause.** A fragment is sent again when a probe that travels behind it finds it missing. On a full link a relay's
receipt takes over 0.3 s, so the sender [went round it](../overlay.md). The probe then overtook the fragments that the
relay still held, and they were all sent again, as often as the route flipped.

**The fix.** Only control messages go round at once. The other lanes keep to a relay for 0.4 s more, and for up to 3 s
more while its link is backed up. A receipt ends that wait, unless it is over 3 s overdue. At first even those did, and
so fragments kept for ever to a relay that answered steadily but 8 s late, with the direct way open.

**The tests** are `bulk_keeps_to_a_relay_whose_receipts_are_only_late`,
`bulk_goes_round_a_relay_whose_every_receipt_is_later_than_a_request_may_take` and
`on_the_grid_a_backfill_through_every_node_keeps_to_its_budget`. In that, four machines with links of 10 Mbit/s are sent
18 MiB, in nine batches at once. Of 60 seeds 8 failed, and the median sent 125% of what it needs. With this fix none
failed, and the median sent 100% and the worst 130%.
[Answering a fetch once](queues-on-the-grid-outgrow-their-bound.md) made that 97% and 127%.

**The cost.** Fragments get round a dead relay 0.4 s later, or up to 3.4 s if its late bytes are still arriving. They
keep to one that is steadily late by less than 3 s.
