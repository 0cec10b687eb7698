# After an outage, a later gap barred a restore by time

**Fixed.** No release had it.

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster returned from a day's outage, and its archive later had a gap. For a day, `form --at` was
refused for the times before that gap.

**Cause.** [An earlier fix](a-restore-by-time-stopped-at-a-leap.md) reads on while a leap is present, in case the time
was set back. An outage counts as a leap for as long again as it lasted.

**Fix.** A state knows which epoch last set the time back. If the latest backup has seen none since the wanted epoch,
the search goes on from that backup. So it also reads much less.

**Test.** `test_a_restore_to_a_time_after_an_outage_minds_no_later_gap`.
