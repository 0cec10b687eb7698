# A look-up that names no epoch gets a final `410`

**Fixed.**

A node just back from a pause took an old epoch for the latest, and the workers had forgotten it.

The node now [makes sure of the latest epoch](paused-leader-vouches-for-stale-status.md) first. If the workers have
still forgotten it by the time that they answer, as when the pause comes in between, `Snapshot::forgotten` gives `503`,
which clients retry. Only a client that named the epoch gets `410`.

The test is `a_node_that_wakes_from_a_pause_takes_no_old_epoch_for_the_latest`. It costs nothing more.

A job change led to the same `410`, until the new job had announced its first epoch. That is now `503` too, as
`a_look_up_of_the_latest_epoch_is_not_gone_for_good_after_a_job_change` shows.

At first, a node whose doubt cleared between two looks at it skipped the check with a majority. `Gateway::settle` now
acts on one look, and `a_node_whose_doubt_has_just_cleared_names_no_latest_epoch_without_asking_a_majority` tests that.
