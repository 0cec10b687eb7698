# Resending undid unlinks and cleared flags

**Partly fixed.** After a restore, only the producer knows the old epochs, and the cluster cannot check that it keeps to
them.

An independent test of backups resent batches as the manual said. Cleared accounts were flagged again, and unlinked
pairs were linked.

**Cause.** The manual had producers send many epochs into one, where `true` wins and unlinks go first. A salvage also
kept a later unlink beside a missing link, so that no way of resending was right.

**Fix.** The procedure is now to resend epoch by epoch. A salvage reopens the epoch of a missing batch if that or a
later epoch has rows without a `delta`. It then refuses a timer, which would close the epoch at once. To drop the later
batches instead would throw away acknowledged data that can be read.

**Cost.** Such a salvage needs manual epochs until all is resent and closed again.

**Tests.** `test_a_batch_that_a_salvage_lacks_goes_back_before_the_later_ones`.
`test_a_restore_asks_for_the_old_settings_and_resending_gives_the_old_result` follows both procedures.
