# One slow clock backdated a close after an election

**Fixed.**

**How it showed.** An independent test of the ledger set one clock of five back, and killed the leader. In 7 elections
of 19 the next epoch closed two hours early, and a lapsed sighting made a ring.

**Cause.** The leader settled as soon as any majority had replied. With exactly a majority of readings, the time is the
slowest of them.

**Fix.** Where readings differ by over a second, the leader waits ten heartbeats for the other nodes. So while a clock
is wrong, an election can take a second longer.

**Test.** `one_slow_clock_does_not_backdate_a_close_after_an_election`.
