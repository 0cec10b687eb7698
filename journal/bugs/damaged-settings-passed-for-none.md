# A damaged record of the old settings passed for none

**Fixed.**

A review of [an earlier fix](new-cluster-lost-the-old-settings.md) found it. With a note that was cut short, a salvage
silently took the default `keep_bytes`, or a number that had lost its last digits.

**Cause.** The note had no checksum, and one that could not be read or parsed counted as absent.

**Fix.** It begins with a checksum. A salvage or restore names a damaged record, and says how to go on without it.

**Tests.** `test_damaged_settings_are_refused_though_the_timer_is_given` and
`a_record_that_is_cut_short_or_has_a_flipped_bit_gives_no_settings`.
