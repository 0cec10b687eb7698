# A resumed node opened a connection on demand without a proof

**Fixed.**

**How it showed,** in the ledger's simulated world. A follower was put back to a snapshot, and a stale node connected to
it before it had found its other connections dead. It opened that connection at once, and so could have voted before it
had heard the peer that would expose it.

**The cause.** A follower held back only connections that followed a failure. Beyond 128 nodes most are made on demand,
and follow none. The simulator could not see this, since all its connections follow one.

**The fix.** Every connection waits for a proof. While only such connections wait, a follower pings just the eight peers
that it last heard from: pinging all would dial them, and each of those connections would wait in its turn.

**The test** is `a_connection_that_is_made_on_demand_needs_a_proof_too`, in `handshakes.rs`.

**The cost.** One round trip more for each such connection. If the peer that was last heard from has died, as before an
election, it is up to a heartbeat more, and 2 s if all eight have. That has not been measured on over 128 real nodes.
