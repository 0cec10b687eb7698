# A backlog that compressed well took the Kafka connector a thousand times its size in memory

**Fixed.**

400 valid records with a megabyte of padding each were 400 kB in the topic, and took the connector to 457 MiB. That
grows with each partition, and comes again at every start, so a connector that is killed for it never gets past them.

**Cause.** A fetch is limited to 1 MiB as it is stored, and all of it was decompressed and kept.

**Fix.** Decoding ends with the record batch that passes 16 MiB. The rest is fetched again.

**Test.** `test_a_backlog_that_compresses_well_is_not_held_in_memory_all_at_once`, in `acceptance/test_kafka.py`.

**Cost.** A topic that compresses over 16 times is fetched more than once. One record batch of each partition must still
fit in memory.
