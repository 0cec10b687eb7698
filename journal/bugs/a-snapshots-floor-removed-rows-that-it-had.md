# A snapshot removed rows that it had

**Fixed.**

**How it showed.** An independent test with a real Debezium took snapshots of a table that never changed, on six
partitions. In 5 of 48, final epochs lacked some links.

**Cause.** The floor went with the row marked `last`, and other partitions' rows can come after that.

**Fix.** The floor waits until each other partition has had a later change, or has been within reach for four seconds.
It can then be a batch of its own, and announcements have no `offsets` meanwhile. A second blocking snapshot at the same
place, which had removed nothing, is now told apart by when it was read.

**Tests.** `a_snapshots_floor_waits_for_every_partition`,
`two_blocking_snapshots_at_one_place_each_remove_what_they_lack`,
`test_the_links_follow_a_table_whose_snapshot_expired_through_another_and_a_truncation`.
