# A truncation that Debezium skips leaves every link

**Partly fixed.**

**How it showed.** An independent test against a real Debezium truncated a table. Its links stayed, and the connector
went on, though the manual said that it would stop.

**Cause.** Debezium's default, `skipped.operations=t`, writes no event.

**Fix.** The topic is the same as if the table had not been truncated, so no reader can notice. The connector applies
no Debezium event until `--debezium-set-up` says that Debezium has the settings which the refusal lists. It still stops
if a remembered key is inserted again.

`--kafka-connect` also reads the settings from Kafka Connect, at the start and every two seconds. It cannot replace the
word, since the topic may be older than today's settings, and Debezium can run without Kafka Connect.

**Cost.** Every connector of a Debezium topic needs the option. A false word still gives a wrong answer without
`--kafka-connect`.

**Tests.** `test_debeziums_settings_are_read_from_kafka_connect_at_the_start_and_later`,
`test_no_event_is_applied_without_a_word_on_the_settings_that_events_cannot_show`.
