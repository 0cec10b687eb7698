# The Kafka connector waited for records at a broker that had been replaced

**Fixed.**

**How it showed.** `test_a_broker_that_does_not_know_it_was_replaced_does_not_stop_the_connector` timed out once. With
another copy's round left unsent, it did so in four runs of six.

**Cause.** The client that asks for a partition's end knew the new leader, and the one that fetches did not. The old
leader had nothing more, and the connector took that for a short delay.

**Fix.** After such a fetch, every client asks again who leads. The same case then passed six times of six.

**Test.** `test_a_round_is_read_again_from_the_new_leader_while_the_old_one_still_answers`.
