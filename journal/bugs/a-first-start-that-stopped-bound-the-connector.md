# A first start that applied nothing stopped the connector for good

**Fixed.**

**How it showed.** An independent test of the connector had its first start stop for `--clocks-agree`. The topic's
oldest record then expired, and every later start asked for a new cluster.

**Cause.** The first round fixes each partition's start, before any check of the records.

**Fix.** If records were waiting then, and none has been read since, the next start chooses anew. To do that whenever
nothing has been read would be a loss: a connector that began on an empty topic, and was then down for too long, must
stop.

**Test.** `test_a_first_start_that_stopped_binds_no_later_one`.
