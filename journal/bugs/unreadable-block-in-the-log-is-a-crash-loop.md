# A bad sector in the log was a crash loop

**Fixed.**

**How it showed.** A node whose log had one block that gave `EIO` exited at every start, and never rebuilt itself. Such
a folder also ended a salvage.

**The cause.** Only wrong bytes counted as damage.

**The fix.** If the file cannot be read whole, it is read a block at a time, and a bad block is taken for a zeroed one.
The usual rules then apply: the log is made whole from its slots, or is quarantined, and a salvage uses only its
fragments. A log that survives is moved to a new file before it is written to. One rule is stricter than for zeroes: a
bad block at the end, with a slot missing, is never taken for a torn write. An `owner` file that cannot be read counts
as damaged too.

**The test.** `a_block_that_cannot_be_read_is_damage_like_any_other`, in the server's `disk/tests/log.rs`.

**The cost.** A device that fails for [over 5 s](device-that-drops-out-at-a-start-costs-its-log.md) during a start,
and then recovers, has its log quarantined needlessly.
