# A truncation that Debezium skips leaves every link

**Fixed.**

**How it showed.** An independent test against a real Debezium truncated a table. Its links stayed, and the connector
went on, though the manual said that it would stop.

**Cause.** Debezium's default, `skipped.operations=t`, writes no event.

**Fix.** The topic is the same as if the table had not been truncated, so no reader can notice. The connector applies
no Debezium event until `--debezium-set-up` says that Debezium has the settings which the refusal lists. It still stops
if a remembered key is inserted again.

Reading the settings from Kafka Connect was rejected. They are today's, and the topic may be older.

**Cost.** Every connector of a Debezium topic needs the option. A false word still gives a wrong answer.

**Test.** `test_no_event_is_applied_without_a_word_on_the_settings_that_events_cannot_show`.
