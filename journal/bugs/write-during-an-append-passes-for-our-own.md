# Another program's write, during an append of fragments, passed for the node's own

**Partly fixed.** What is left takes a write at the very moment of one of the node's own.

**How it showed.** It was read from the code. A test then spoiled a fragment while a long append to its file waited for
the device, and no patrol found that, during the append or after it. Only the scrub would have, within 5 minutes and not
half a second.

**The cause.** The file's time was noted once, at the end of the append, and patrols skipped the file until then. But a
long append waits for the device after every 256 KiB, and so does little else on a slow disk.

**The fix.** As [for the log](rot-in-one-log-and-a-disk-replacement-end-the-cluster.md), the time is noted before
each wait and checked after it, and patrols look meanwhile. A change is reported again once the append's own fragments
are stored, since an earlier report cannot put those in doubt.

**The tests** are `a_write_by_something_else_during_a_long_one_of_our_own_is_found_by_the_next_patrol` and the two after
it, in the server's `disk/tests.rs`.

**The cost.** Three more system calls for every 256 KiB. An append that stays within one such slice makes none.

**What is left.** A file has one time, so another's write is hidden if it comes between the node's look at that and the
end of the node's own write into the page cache. That takes microseconds, unless the kernel holds the writer up. The
same goes for the log. To tell would take reading the whole file after each write, so it is left to the scrubs:
`known_bug_a_write_by_something_else_at_the_very_moment_of_our_own_passes_for_ours`.
