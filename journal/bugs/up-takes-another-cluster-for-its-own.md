# `up` takes another cluster on its ports for its own

**Fixed.**

An independent test of the clients got the other cluster's rings from `local`.

**Cause.** Its probes named no cluster.

**Fix.** They send `Tidewater-Name`.

**Test.** It has none yet.

**Cost.** None.
