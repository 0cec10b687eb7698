# With a longer `election_timeout`, a connected majority never elected a leader

**Fixed.**

**How it showed.** With the timeout above 1.13 s, one node of three silent and another restarted, the two that were left
made one connection after another, and never elected anyone.

**The cause.** One end held each new connection for two election timeouts, and sent nothing meanwhile. The other end was
open, and hung up after a fixed 2.25 s of silence.

**The fix.** An end that is held pings as an open one does, so no timeout of the transport depends on one of the ledger.
That also covers nodes with different settings. The simulator's connections now behave in the same way.

**The tests.** `a_connection_may_be_held_for_longer_than_its_other_end_allows_a_silence`, over real sockets, with either
end holding. The ledger's `handshakes.rs` shows that a hold ends, and an election follows, at timeouts up to the longest
that the configuration allows.

**The cost.** None: a ping was already part of the wire format.
