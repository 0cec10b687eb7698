# A truncation that Debezium skips leaves every link

**Partly fixed.**

**How it showed.** An independent test against a real Debezium truncated a table. Its links stayed, and the connector
went on, though the manual said that it would stop.

**Cause.** Debezium's default, `skipped.operations=t`, writes no event.

**Fix.** The topic is the same as if the table had not been truncated, so no reader can notice. The connector applies
no Debezium event until `--debezium-set-up` says that Debezium has the settings which the refusal lists. It still stops
if a remembered key is inserted again.

**Second fix.** A word alone left the default unsafe, so the connector now refuses to start unless it can read the
settings. It asks `--kafka-connect`, or reads `--debezium-settings` where there is nothing to ask, at the start and
every two seconds. Against a real Kafka Connect, on PostgreSQL and on MySQL, it refused the default, and a snapshot then
removed the truncated rows.

**What is left.** Settings that were wrong before the connector read them. Two inserts with a skipped truncation between
them, and two with none, give the same topic and the same settings today, as
`test_known_bug_a_truncation_that_debezium_once_skipped_leaves_every_link` has them. To ask every connector for a new
snapshot would cover that, but would stop each first start, since Debezium is nearly always started first.

**Cost.** Every connector of a Debezium topic needs both options, also one that 0.6 ran.

**Tests.** `test_no_event_is_applied_until_debeziums_settings_have_been_seen`,
`test_debeziums_settings_are_read_from_kafka_connect_at_the_start_and_later`,
`test_no_event_is_applied_without_a_word_on_the_settings_that_events_cannot_show`.
