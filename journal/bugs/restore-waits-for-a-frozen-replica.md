# A restore waits 20 s for a replica that is frozen

**Open.**

**Found by** an independent test of recovery.

**How it shows.** Five nodes run two replicas, and a worker thread freezes in each. One replica is replaced after 9 s,
but nothing is announced until 29 s, in each of four runs. With one replica it takes 9 s.

**Cause.** By reading, `Restorer::haste` has a new generation wait for `HEAD_START` whenever an older one exists and
does not keep up. It takes that one to be restoring, and a member cannot tell that it is frozen instead.

**Not tried.** The wait should end once the older replica is not restoring. Only the leader knows that, so it needs a
field in the leader's news. It would also change the timing of every recovery of two replicas, which must be measured.

**Test.** [The script](../../reproductions/open/restore_waits_for_a_frozen_replica.py). A story with a tiny state and
manual epochs did not show the wait.
