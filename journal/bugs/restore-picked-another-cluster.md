# With two clusters at one URL, a restore picked the wrong one

**Fixed.**

An independent test of backups ran a short drill with the live cluster's `--archive`, and a later restore gave the
drill's old epoch. In a replayed history, `--at` always went to the abandoned cluster.

**Cause.** The choice compared closing times with the times of day of backups, and did not look at segments.

**Fix.** A URL with several clusters is refused, with a list of them. A drill and a true successor look the same in the
store, so no rule could choose.

**Cost.** After a restore, a salvage or `grow` with the same URL, the next restore needs `URL/CLUSTER`.

**Tests.** `test_a_store_that_a_drill_has_written_to_is_refused_until_a_cluster_is_named`.
