# A device that dropped out for a moment at a start cost its node the log

**Fixed.**

**How it showed.** By reading, and then in a test. Two reads that gave `EIO` had a sound log quarantined, and by
reading, so did one such read of the `owner` file. Nodes that share a device and start together could all have become
lost disks.

**The cause.** [The cure for a bad sector](unreadable-block-in-the-log-is-a-crash-loop.md) took the first error for
damage.

**The fix.** A start tries each of the two files again for 5 s.

**The test** is `a_device_that_fails_a_few_reads_at_a_start_costs_no_log`, in the server's `disk/tests/log.rs`.

**The cost.** A node with a bad sector starts 5 s later. A block that fails for longer is still taken for a bad one,
since nothing tells the two apart. The log is then in quarantine, where `salvage` can read it.
