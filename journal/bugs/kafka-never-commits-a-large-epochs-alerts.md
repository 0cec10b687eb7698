# The alerts of a large epoch were never committed

**Fixed.**

**How it showed.** An independent test of the Kafka connector raised 600,000 alerts in one epoch. Two copies aborted
each other without end. One copy with a distant broker ran into Kafka's limit of 60 s, and began again.

**Cause.** An epoch was one transaction, and a waiting copy took 6 s without a commit for a death.

**Fix.** A transaction ends after 2 s, and its note in `NAME.alerted` says where the next page begins. A waiting copy
also takes uncommitted alerts as a sign of life.

**Test.** `test_alerts_that_are_slow_to_write_are_committed_in_parts_and_once`.

**Cost.** A reader may get the first alerts of such an epoch before the last are written.
