# Producers' clocks and split transactions give rings that never existed

**Open.**

**How it showed.** The manual admits both, and an independent test of the Kafka connector showed them. The final state
is right, but an epoch on the way joins two customers who never shared a card.

**Clocks.** In a backlog, timestamps are all that Kafka keeps of the order between partitions. A topic that a slow clock
wrote is byte for byte one that true clocks wrote in the other order, so no reader can tell. Refusing every topic of
several partitions without `LogAppendTime` would refuse Kafka's default, and the brokers' clocks can differ too.

**Transactions.** librdkafka does not say which producer wrote a record, so the parts of a transaction cannot be matched
across partitions, or told from another's that they interleave with. One that is larger than a batch also needs the
cluster to apply several batches in one epoch or none, which takes a new command in the ledger. Neither was tried.

**Test.** `reproductions/open/kafka_clocks_and_transactions_give_false_rings.py`.
