# With a long `election_timeout`, slow disks stop all input

**Fixed.**

**How it showed.** `cargo xtask sim cluster --slow-disks --timings --seed 28901006`: with an election timeout of 28 s
and syncs of some seconds, no batch was acknowledged for as long as the disks stayed slow.

**The cause.** A request has 5 s and the back-off. The back-off began at the election timeout, and grew only when a
commit took over half of that. So commits of between 5 and 14 s failed every request, and stretched nothing.

**The fix.** The back-off begins at 1 s, as the documents said, or at the election timeout if that is shorter.

**The test** is `a_long_election_timeout_does_not_keep_requests_from_waiting_for_slow_disks`.

**The cost.** None with the default. With a longer setting, the waits for disks grow once a commit takes half a second.
