# After a salvage, the Kafka connector's own advice doubled every record

**Fixed.**

It refused the new cluster and said to give a new `--name`, which read the topic again under new ids. Ten links that
were added once and removed once all remained.

**Cause.** Progress belonged to one cluster id, and a salvage makes another.

**Fix.** Faced with another cluster, the connector asks which of its last million batches that one has. It sends the
others again, oldest first and under their old ids, and only then writes the new id into its log. It advises a new
`--name` only if the cluster has none of them. The odd batches' producer name holds the first cluster's id, so a
stranger's ids cannot pass for ours.

**Test.** In `acceptance/test_kafka.py`, `test_a_salvaged_cluster_is_sent_what_it_lacks_and_nothing_twice`.

**Cost.** The first start after a salvage asks up to a million questions, 32 at a time.
