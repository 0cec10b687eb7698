# A long topic name stopped the Kafka connector

**Fixed.**

Its producer's name held the topic's, and the cluster allows 128 bytes.

**Fix.** A name that does not fit is hashed. One that leaves no room for `.announcements` is refused at the start, with
the advice to give `--name`.

**Test.** In `acceptance/test_kafka_progress.py`, `test_a_topic_may_have_the_longest_name_that_kafka_allows`.
