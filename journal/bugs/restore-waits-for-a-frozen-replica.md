# A restore waits 20 s for a replica that is frozen

**Fixed.**

**Found by** an independent test of recovery.

**How it shows.** Five nodes run two replicas, and a worker thread freezes in each. One replica is replaced after 9 s,
but nothing is announced until 29 s, in each of four runs. With one replica it takes 9 s.

**Cause.** By reading, `Restorer::haste` has a new generation wait for `HEAD_START` whenever an older one exists and
does not keep up. It takes that one to be restoring, and a member cannot tell that it is frozen instead.

**Fix.** Every node hears when a replica completes an epoch, and one that has done so has restored. It gets no head start
once it has completed none for 5 s. On real processes the pause fell from 29 s to 9 s.

**Cost.** Two replicas restore and replay at once if the older one's epochs take over 5 s each. A node that has never
heard the frozen replica complete an epoch still waits for it.

**Test.** `a_mended_replica_does_not_wait_for_a_frozen_one`, which replaces the script. It needs three closed epochs, or
the frozen replica seems to keep up.
