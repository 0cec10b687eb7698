# Rot in one log, and a disk replaced by the runbook, ended the cluster

**Fixed.**

**How it showed.** One bit rotted in an old record of a running node's log. Every node was ready, so another's disk was
replaced. At its next snapshot the first node stopped, and came back as a second lost disk. On one node, a clean restart
lost everything.

**The cause.** Nothing read the log's file while the node ran, except the rewrite at a snapshot, which gave up on damage
although the node had the whole log in memory. A write by something else was missed a third of the time as well: the
file's time was noted after the sync, in which a busy node spends most of its life, and the kernel's clock is coarser
than the gap between two writes.

**The fix.** The disk keeps the log's contents in memory, and makes every new file from those. A thread reads the
records back past the page cache, and compares them with a running checksum of what was written: every 10 s, for
`/readyz` and `/metrics`, and as the node stops. A damaged file is replaced, and until then the node is not ready and
appends nothing to it.

The file's time is now noted before each sync and checked after it, and is put back by 3 s so that any other write moves
it. The files of fragments are backdated likewise. A node that sees such a write still stops, since something else is at
work in its folder, but leaves a whole log behind. A write in the microseconds of one of its own is left to the scrub.

**The tests.** `a_log_that_has_rotted_is_…` (three) and
`a_write_by_something_else_at_any_moment_costs_a_busy_log_nothing`, in the server's `disk/tests/log.rs`.

**The cost.** A second copy of the log in memory, two more system calls to a write, and a reading of the file, which is
now [every 5 s](rot-in-a-log-is-found-late.md). Damage that is followed by a kill or a power cut before the next
reading is still a lost disk.
