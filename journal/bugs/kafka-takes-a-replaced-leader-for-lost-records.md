# The Kafka connector took a replaced leader for a loss of records

**Fixed.**

A broker was cut off from its controller, and another took over its partitions. The connector, which could reach both,
stalled, or stopped and advised a new cluster, although nothing was lost.

**Cause.** It believed whichever broker it had asked about who leads. The old leader still names itself, and its
partitions end early. Asking in turn did not help, since with two topics in use the same one can get the same broker
every time.

**Fix.** It asks three brokers at once, and of the first two answers believes the one that has heard of more elections.
A running connector may still know the old leader, so before it stops it asks again, and tries once more.

**Test.** `test_a_broker_that_does_not_know_it_was_replaced_does_not_stop_the_connector`, with two real brokers.

**Cost.** With just two brokers, one that is silent delays each look at the metadata by ten seconds, and not every other
one. Two brokers that are cut off together, or one that alone can be reached, can still stop the connector. It goes on
at a later start.

**Tried.** Remembering the latest leaders, and refusing older ones. A connector that has just started knows none.
