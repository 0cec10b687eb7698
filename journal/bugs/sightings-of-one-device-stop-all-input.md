# The sightings of one device stopped all input

**Partly fixed.**

**How it showed.** An independent test of [the reserve for a hub's lapse](lapse-of-one-hub-is-reserved-on-one-worker.md)
sent a million sightings of one device to five nodes of 1 GiB. They then refused every row. The forecast was 1,287 MiB,
and the real peak under 450.

**Cause.** That reserve charged the whole cluster's part of the lapse to the keeper's node, and only after the rows were
acknowledged.

**Fix.** The keeper says what each worker will need, and its node reserves that for its own workers.

**Test.** `reproductions/fixed/sightings_of_one_device_stop_all_input.py`

**Cost.** If several such hubs lapse in one epoch, a node reserves only for those that it keeps.

**What remains.** If a hub limit cuts the device, the forecast is still 897 MiB, and all input is refused. That passed
at 7a80528c, before [cut sightings got a higher price](sightings-beside-a-hub-limit-stop-all-input.md). We did not trace
it. Its test is `reproductions/open/sightings_of_one_cut_device_stop_all_input.py`.
