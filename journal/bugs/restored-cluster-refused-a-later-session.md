# A restored cluster refused a session that began after its backup

**Fixed.**

**How it showed.** An independent test of backups resent an acknowledged batch after a restore. It got `409 epoch-ahead`
until the new cluster had closed as many epochs as the old one.

**Cause.** A session may not name a later epoch than the open one, since its end would shut out others. That was also
asked of an earlier cluster's sessions, which never end.

**Fix.** From format 17 it is asked only of the cluster's own sessions.

**Cost.** None.

**Test.** `a_new_cluster_takes_a_session_that_began_in_a_later_epoch_of_the_old_one`.
