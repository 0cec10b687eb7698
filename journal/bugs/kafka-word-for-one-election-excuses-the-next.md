# An operator's word for one Kafka election excused the next

**Fixed.**

`--nothing-lost-before PARTITION:OFFSET` held for as long as the process ran. A later election lost a record, another
took its offset and expired, and the connector went on without it.

**Fix.** The flag names the leader epoch too, and covers only that one. Spending the old flag at its first use would not
do, because a supervisor starts the connector again with the same command line. So the old form is refused.

**Test.** In `acceptance/test_kafka_progress.py`, `test_an_operators_word_for_one_election_does_not_excuse_the_next`.
