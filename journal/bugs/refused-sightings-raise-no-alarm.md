# Refused sightings raise no alarm while links are taken

**Open.**

**How it showed.** An independent test of the reserves had all 39 batches of sightings refused for memory, while small
batches of links were taken. `tidewater_short_of_memory` was 1 in only 5 of 83 samples, so no alert paged.

**Cause.** Any batch that fits clears the shortage that `Node::refusal` reports.

**Not tried.** It could also report `LastShortage::lasting`. But `load` acts on `refusing_input`, so that needs care.

**Test.** `reproductions/open/refused_sightings_raise_no_alarm.py`.
