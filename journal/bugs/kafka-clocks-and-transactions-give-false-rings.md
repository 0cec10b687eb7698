# Producers' clocks and split transactions gave rings that never existed

**Fixed,** by refusing both unless the operator accepts them.

**How it showed.** The manual admitted both, and an independent test of the Kafka connector showed them. The final state
was right, but an epoch on the way joined two customers who never shared a card.

**Clocks.** In a backlog, timestamps are all that Kafka keeps of the order between partitions. A topic that a slow clock
wrote is byte for byte one that true clocks wrote in the other order, so no reader can tell. The connector now stops at
a producer's timestamp once two partitions have records, unless it has `--clocks-agree`. The brokers' clocks are
trusted.

**Transactions.** librdkafka does not say which producer wrote a record, so the parts of a transaction cannot be matched
across partitions, or told from another's. The connector now stops at a topic with transactions, unless it has
`--split-transactions`. Only the mark at its end shows a transaction, so the connector first looks for one up to the
partition's end.

**Not chosen.** A batch that takes all of a quiet topic is right under any clocks. To stop only at other batches would
pass every trial, and then fail at the first backlog in production. To hold an epoch open for a whole backlog would stop
every other producer's announcements.

**Cost.** A topic of several partitions with Kafka's defaults needs an option. Without `--split-transactions`, a backlog
is fetched twice, and each batch asks for the partitions' ends once more.

**Tests.** `test_producers_clocks_order_partitions_only_on_the_operators_word` and
`test_no_part_of_a_transaction_is_applied_unless_it_may_be_split`.
