# The first reading of Debezium's notifications and settings had gaps

**Fixed.** An independent test of that change found seven, with a real Debezium. None was released.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A connector of 0.6 was upgraded after a snapshot of its empty table, and kept every link. | Every notification that was there at the upgrade counted as dealt with. | Those after the last record that 0.6 read count. | `an_empty_snapshot_from_before_an_upgrade_counts_only_if_it_followed_the_rows_of_format_6` |
| One that was upgraded during a snapshot stopped five minutes later. | The rows that 0.6 had read were not counted. | Such a snapshot has no count. | `a_snapshot_that_format_6_began_has_no_count` |
| A router renamed the notifications' topic, and an empty snapshot went unseen. | Notifications pass through the transforms. | A router that matches that name is refused. | `no_router_may_rename_the_topic_of_the_notifications` |
| A new connector brought back the rows that an empty snapshot had removed. | The notification had expired. | The connector makes that topic with no expiry, records how far it has read, and stops if unread ones are gone. | `test_it_stops_if_notifications_have_expired_that_it_has_not_read` |
| A snapshot whose own query matched no row removed every link. | The check passed over `snapshot.select.statement.overrides`. | The connector stops if that names its table. | `test_it_stops_at_a_table_whose_snapshots_have_a_query_of_their_own` |
| Two null payees became one default. | Avro's setting for nulls passed for JSON's. | Each converter needs its own. | `each_converter_needs_its_own_setting_for_nulls` |
| `--soft-deletes deleted!=0` dropped every row of a `NUMERIC(1)`. | Its Base64 passed for an unequal text. | It stops there, unless the value is in that spelling. | `a_mark_of_deletion_is_read_by_its_type_and_a_far_time_is_never_guessed` |
