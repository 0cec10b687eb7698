# Refused sightings raise no alarm while links are taken

**Fixed.** So are [the spares that refused all input](spares-refused-all-input-beside-sightings.md) meanwhile.

**How it showed.** An independent test of the reserves had all 39 batches of sightings refused for memory, while small
batches of links were taken. `tidewater_short_of_memory` was 1 in only 5 of 83 samples, so no alert paged.

**Cause.** Any batch that fits cleared the shortage that `Node::refusal` reports.

**Fix.** It also reports a batch that has kept being refused for 10 s, until that fits or is given up. The gauge is now
1 in 65 of 75 samples, which is all but the first 10 s. `load` closes an epoch on such a report only while its own batch
waits.

**Tests.** `a_batch_that_keeps_being_refused_is_reported_though_others_fit`, and
[a script](../../reproductions/fixed/refused_sightings_raise_no_alarm.py).
