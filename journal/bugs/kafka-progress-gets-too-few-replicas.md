# The Kafka connector's topics got too few replicas while a broker was down

**Fixed.**

**How it showed.** An independent test of the Kafka connector first started it during a broker's restart.
`NAME.progress` had one replica for good.

**Cause.** It counted the brokers in the metadata, which lists only those that are up.

**Fix.** It asks for three replicas, and for fewer only if the controller refuses. The controller counts brokers that
are down.

**Test.** `test_a_broker_that_is_down_gets_its_replicas_and_is_waited_for`.
