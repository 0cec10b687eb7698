# With a long `election_timeout`, one node's crash makes a sound node unready

**Partly fixed.** What is left takes a slow link, and then the death of the node that was sending over it.

**How it showed.** `cargo xtask sim cluster --lossy --timings --seed 77115019`: with an election timeout of 10 s, a node
that nothing had been done to said that it was rebuilding, 15 s after another had crashed.

**The cause.** The node that crashed had still to deliver a fragment. Its holder waits two election timeouts for that
before it rebuilds it, but a fragment may be only 15 s late, whatever the setting.

**The fix.** The gap between probes of a holder, which that wait follows, grows with the setting only up to 3 s.

**The test** is `a_late_fragment_is_rebuilt_in_time_however_long_the_election_timeout`.

**The cost.** None up to 3 s. Beyond that, a slow holder is probed more often than before, though less than by default.

**What is left.** The wait runs from the writer's last ping. If a slow link has held the fragment up for over 6 s when
its writer dies, it is late after all, and the holder is unready for about 4 s. In a test, with a timeout of 3 or 10 s,
that began at 8 s and lasted 3 s. By default it began at 13 s and lasted 1 s. Any wait for the writer leaves such a gap,
and without one a slow link would carry each blob as well as its fragment. The node errs on the safe side. The test is
`known_bug_with_a_long_election_timeout_a_slow_writer_that_dies_makes_its_holder_unready`.
