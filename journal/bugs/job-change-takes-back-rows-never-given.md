# A job change without a checkpoint takes back rows that were never given

**Fixed.** If the new build's replay differs from the record, a new history begins, and no reader is led into it.

A job whose output was the latest amount plus the time halted at its first replay, and `change-job` brought in one
without the clock. That computed epoch 0 again, as the row `5`. Its feed of epoch 1 then read `7,1` and `5,-1`, though
no reader had been given `5`. A subscriber that resumed with the chain of epoch 0 got `200`. The runbook only warned of
it.

The ledger already recorded the epoch, as `feed_since`, to refuse the feeds before it. Nodes now treat it as the start
of a history. Streams of announcements end there, and an earlier chain gets
`409 history-changed`. So does the feed of that first epoch, because a reader who only applies feeds sends no chain.

Digests used to go on from the last one announced, so they never again stood for the real output. The first run that
differs now computes all the earlier epochs, and the ledger records the digest that they lead to. The new history's
digests go on from that. It has to be stored, since a run that restores a later checkpoint cannot work it out. Every
later replay must reach the same digest, or the job halts.

We weighed two other ways on paper.

- **Announcing the replayed epochs again,** as a salvage does. That would retract announcements, and give one epoch two
  digests under one cluster id.
- **A feed that corrects the old output.** The old build's rows are gone, since the ledger has only their digest, and no
  run can repeat them.

The tests are in `tidewater/tests/builds/histories.rs`.
