# The Kafka connector cannot tell whose rows a forgotten batch held

**Open.**

The connector dies between writing a round and writing the next, and stays down until the cluster has forgotten that
round's id (300 epochs). The `410` then says that the id was used, and not for which rows. The connector
[must guess](kafka.md#the-cluster-as-the-witness), and can be wrong both ways:

- If Kafka has elected a leader for the progress log since the batch before, it stops for good, although nothing may
  have been lost.
- If not, it goes on. Should an unrelated connector of the same name have sent that one batch and no more, the round's
  records are never applied.

**Cause.** In each case the connector sees just what it would if its guess were right. A fix needs the cluster to keep a
hash of each producer's last forgotten batch, and to answer by it, which changes what `410` means for every client.

**Tests.** `test_known_bug_kafka_stops_for_good_after_an_election_though_nothing_is_lost` and
`test_known_bug_kafka_takes_the_forgotten_batch_of_a_namesake_for_its_own`.

**To avoid it,** have a supervisor restart the connector within 300 epochs, and give unrelated connectors different
names.
