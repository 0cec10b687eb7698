# The Kafka connector dropped records from new brokers that had the same topic name

**Fixed.**

With no fault at all, it applied 0 of 100 records and ran on.

**Cause.** The new progress log began again at offset 0, so its ids were old ones, and `410` was taken for "applied".

**Fix.** Before it begins a log, the connector asks the cluster whether batch 0 of its name is used. If so it stops,
since the records may be new or may be copies of those applied, and only the operator knows which.

**Test.** In `acceptance/test_kafka.py`, `test_new_brokers_are_not_taken_for_the_old`.

**Cost.** Moving to new brokers takes a new `--name`.

**Rejected.** A random id for each log. It would apply mirrored records a second time.
