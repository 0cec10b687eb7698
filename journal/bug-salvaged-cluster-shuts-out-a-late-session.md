# A salvaged cluster shuts out a session that began long after the surviving log ends

**Open.**

If the survivor had been down for 300 epochs or more, a session that began after that gets `410` when it resends, once a
session that began as late in the new cluster has ended. Its batches are refused, and `410` does not say whether they
are applied.

**Cause.** One number stands for all ended sessions, and a session's name does not say in which cluster it began.

**Tried.** Sessions that began [within 300 epochs of the salvage](bug-salvaged-cluster-refuses-its-missing-batches.md)
never end. No survivor knows how long the old cluster ran on, and sparing all sessions would grow without bound. A whole
fix needs the cluster's id in a session's name.

**Test.** `known_bug_a_session_that_began_long_after_the_surviving_log_cannot_resend_late`.

**To avoid it,** resend before any new session begins, or use producers with lasting names.
