# Debezium's repeats from MongoDB counted twice

**Fixed.**

**How it showed.** An independent test of the connector killed a real Debezium 3.1.1 that read MongoDB. A deleted
document stayed linked.

**Cause.** An event whose place in its database's log had no known form was applied unchecked.

**Fix.** Such an event stops the connector, unless `--never-repeats` is given. We did not teach it MongoDB's `ord`,
since a snapshot has none, and we had not seen what the events of one transaction share.

**Cost.** Those databases need exactly-once delivery, and the option.

**Test.** `an_event_from_a_database_whose_places_are_unknown_is_refused`, and
`test_events_without_a_known_place_need_a_word_that_they_never_repeat`.
