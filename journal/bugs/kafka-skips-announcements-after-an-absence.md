# The Kafka connector skipped announcements after an absence

**Fixed.**

A connector that was away for over 300 epochs went on from the latest announcement. It skipped the 300 that the cluster
still had, and said so only on standard error.

**Fix.** It finds the oldest announcement that is kept by bisection, since a `410` gives that epoch only in prose. It
publishes from there, and the first record has a `gap` field. A separate record for the gap was considered. It would
break readers that expect an `epoch` in every record, and would need its own case when the connector resumes.

**Test.** In `acceptance/test_kafka_announcements.py`,
`test_after_an_absence_every_kept_announcement_is_published_and_the_gap_recorded`.
