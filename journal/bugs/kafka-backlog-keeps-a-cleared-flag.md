# A backlog or a restore brought cleared flags back

**Fixed.**

**How it showed.** An independent test of the Kafka connector read a backlog that set and cleared a flag, and the flag
stayed. An independent test of backups saw the same when the connector refilled a restored cluster.

**Cause.** Within an epoch `true` wins, and the connector put any stretch of the topic into one epoch.

**Fix.** For `flags`, `ignored` and `hub_limits`, a batch has only each key's last row, and a batch that sets a key
again waits for the next epoch (`keys.rs`). Refilling sends its batches the same way.

**Test.** `test_a_flag_that_is_cleared_within_one_batch_or_one_epoch_ends_up_cleared`.

**Cost.** Such a batch waits for one close, and so may the first after a start.
