# A payer could stop the connector

**Fixed.**

**How it showed.** An independent test as a new user found it. A memo of `Deleted`, or one that was cut inside an emoji,
stopped the connector. So did a device id of `undefined`, or of 256 bytes. With `--set-aside-unreadable`, that payment
stayed out of every ring.

**Cause.** Words for a removal were looked for in every field, every string was decoded strictly, and a bad id refused
its whole event.

**Fix.** In events and in the connector, only a column whose name says that a program fills it is judged. Only a field
that is read must be Unicode. A running feed of events skips a bad id's links, counts them, and raises an alarm.
[The decision](../typed-cells.md) has the options.

**Cost.** A mark of deletion under a name that tells nothing is no longer seen in events or in topics.

**Test.** `test_the_first_events_must_be_sound_and_then_no_payer_can_stop_it`,
`test_what_people_type_in_an_unread_field_refuses_no_event`,
`test_a_bad_id_refuses_its_batch_or_on_request_loses_only_its_own_link`.
