# Resending undid unlinks and cleared flags

**Fixed.** A salvaged cluster keeps the order of the batches that it lists as missing. For those that a cluster never
heard of, see [the check of their order](a-restored-cluster-took-any-order.md).

On a timer, resending in the old order is now enough, since [a later row wins](../order-of-rows.md).

An independent test of backups resent batches as the manual said. Cleared accounts were flagged again, and unlinked
pairs were linked.

**Cause.** The manual had producers send many epochs into one, where `true` wins and unlinks go first. A salvage also
kept a later unlink beside a missing link, so that no way of resending was right.

**Fix.** The procedure is now to resend epoch by epoch. A salvage reopens the epoch of a missing batch if that or a
later epoch has rows without a `delta`. It then refuses a timer, which would close the epoch at once. To drop the later
batches instead would throw away acknowledged data that can be read.

The ledger already kept each missing id's old epoch. With manual epochs, a node now sends such a batch there, sends new
input to the old cluster's open epoch, and refuses to close a reopened epoch that lacks a batch. Votes with `after` or
of several parts may come before the batches, so at first they were not checked, and could close an epoch that lacked
another producer's. They now get `503` until it is whole, which clients retry. All this is in the API, so no format
changed.

**Cost.** Such a salvage needs manual epochs until all is resent and closed again. A batch that nobody will resend must
be given up with `without_missing=true`. With manual epochs, each batch and close reads the node's state once more.

**Tests.** `test_votes_close_no_reopened_epoch_that_lacks_a_batch`,
`test_a_salvaged_cluster_keeps_the_order_of_a_producer_that_does_not` and
`test_a_batch_that_a_salvage_lacks_goes_back_before_the_later_ones`.
`test_a_restore_asks_for_the_old_settings_and_resending_gives_the_old_result` follows both procedures.
