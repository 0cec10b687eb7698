# A log that had just been trimmed passed for damaged

**Fixed.**

**How it showed.** On 128 healthy machines, one node said for 6 ms that its log could not be read back, and was unready
for as long. It did not say that it had written the file afresh, so its second look had found no damage.

**Cause.** The ledger's snapshots replace the log's file. A pass of the scrub that overlapped one compared the new file
with the old one's checksum. The scrub knew to look again, but reported damage before it had.

**Fix.** A difference is reported at once only if the file is still the one that the pass began with.

**Test.** `a_log_that_is_trimmed_during_a_pass_is_not_taken_for_damaged`
