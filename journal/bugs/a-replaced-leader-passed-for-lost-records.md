# A replaced Kafka leader passed for lost records

**Fixed.**

**How it showed.** A test failed once under load. A connector that had slept through an election stopped, and said that
its partition had lost records.

**Cause,** from reading. The old leader lacked the latest offset, and one such answer was believed.

**Fix.** An offset that seems to be beyond the end is asked for again on new connections, which find the present leader.

**Test.** `test_a_broker_that_does_not_know_it_was_replaced_does_not_stop_the_connector`, which meets this only rarely.
