# The Kafka connector's progress outgrew its input

**Fixed.**

A round was written as soon as any record came, and listed every partition. At 100 records a second on 50 partitions,
that was 16 GB a day.

**Fix.** Without a backlog there is at most one round in 50 ms. A round that would repeat more than eight partitions
lists only those that changed, and one is written whole every 20 s. The same load now gives 0.5 GB a day, extrapolated
from 15 s on a busy machine.

**Test.** In `acceptance/test_kafka_progress.py`,
`test_rounds_list_only_the_partitions_that_changed_and_a_restart_reads_them`.
