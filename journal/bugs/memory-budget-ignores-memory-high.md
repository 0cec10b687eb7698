# The memory budget ignored `memory.high`

**Fixed.** The default budget is no more than the lowest `memory.high` of the node's cgroup and those above it.

**How it showed.** Under systemd's `MemoryHigh=`, a node took the whole machine for its budget. The kernel would have
throttled it long before it refused any input.

**Cause.** The library that reads a cgroup's limits reads only `memory.max`.

**Test.** `the_lowest_memory_high_above_the_process_is_a_limit`, on mock files.
