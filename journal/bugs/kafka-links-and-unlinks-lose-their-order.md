# Links and unlinks from Kafka lost their order in an outage or a restore

**Fixed.**

**How it showed.** An independent test of inputs linked a pair and unlinked it three seconds later, while the nodes were
down. It stayed linked. After a restore, either a cleared link came back or a live one went.

**Cause.** Each topic has its own connector, and nothing ordered their batches.

**Fix.** Connectors find each other through bookmarks, and read each other's topic and progress (`peers.rs`). An unlink
waits until all earlier links are in a closed epoch. A link waits only for earlier unlinks of its own pair. Each round
records how many of the other's batches it follows, and refilling keeps that order. A new connector whose records
another has passed stops and asks.

Two simpler designs were rejected without being built. Merging the topics by time alone costs an epoch for each unlink,
so a few a second would leave the links behind for good. Having each connector publish how far it has read would stop
all links whenever the connector of `unlinks` is down.

**Test.** `test_kafka_unlinks.py`. A run of 2,831 random records over 380 pairs, with kills of connectors and nodes and
then a restore, matched a plain model.

**Cost.** Each batch of `links` or `sightings` reads the bookmarks, and beside `unlinks` it asks Kafka about four more
things. An unlink waits for a close. The connectors need rights to each other's topics. Rounds of earlier releases are
still resent in no common order.
