# A cluster that was put back to a snapshot wrote over its archive

**Fixed.**

An independent follow-up of suspected losses started a lone node on an earlier image of its disk. Within seconds, a
restore that had given 11 links gave 1.

**Cause.** A segment's name has only the cluster's id and its place in the log, and it was written unconditionally.

**Fix.** A file of a segment is never replaced. Other contents under its name, or a backup or segment beyond the log,
prove a fork. The folder then gets the file `forked`, and takes no more backups, so nothing there expires either.
Without that mark, the proof would be gone once the new history was the longer.

**Not chosen.** A conditional put would save the request, but not every S3 server or file system has one.

**Cost.** One more request for each file. Such a cluster has no archive until it is given another URL, and `status`
warns of that. A fork is missed if the new history has passed the last backup before it first sees the store, and has
begun another archive.

**Tests.** `test_a_cluster_that_is_put_back_in_time_leaves_its_later_history_in_the_store`.
