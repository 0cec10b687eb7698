# A repeat of flattened events showed old rows

**Fixed.**

**How it showed.** Flattened events, and those of a database whose log is not known, took their versions from the
topic's order. So a repeat brought deleted links back while it lasted.

**Fix.** A change with no place in a log stops the connector, unless `--never-repeats` says that Kafka Connect delivers
exactly once. Rows without keys already had that rule.

Reading the place from `add.fields` was rejected. The user picks the fields, and with too few of them a new change loses
for good: `pos` without `file`, or `lsn` without the time that shows a restored server.

**Tests.** `only_a_whole_event_of_a_known_log_may_be_repeated`,
`test_flattened_events_are_kept_under_their_keys_if_they_never_repeat`.
