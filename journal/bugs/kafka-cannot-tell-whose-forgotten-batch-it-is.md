# The Kafka connector could not tell whose rows a forgotten batch held

**Fixed.**

The connector died between writing a round and writing the next, and stayed down until the cluster had forgotten that
round's id (300 epochs). The `410` said that the id was used, and not for which rows, so the connector guessed from
Kafka's leader epochs. After an election it stopped for good though nothing was lost. Without one it took the batch of
an unrelated connector of the same name for its own, and lost a round.

**Fix.** The ledger keeps the hash of each producer's highest forgotten batch, and a `410` for that id has `same_rows`.
A round's batch is always its producer's highest, unless the progress log is behind the cluster, which stops the
connector anyway. The guess is gone, and so is the note of a conflict in the progress log.

**Tests.** `test_the_connector_knows_its_own_forgotten_batch_after_an_election` and
`test_the_forgotten_batch_of_a_namesake_is_not_taken_for_the_connectors_own`.

**Cost.** Up to nine bytes for each name in the ledger's snapshot, and one more field in a reply.

**Not chosen.** Answering `200` or `409` would have changed what other clients see. The status and the outcome stay.
