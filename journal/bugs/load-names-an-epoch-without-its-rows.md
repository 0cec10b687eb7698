# A repeated `load` named an epoch that had none of its rows

**Fixed.**

**How it showed.** An independent test of the clients found it. After a `grow`, it said that epoch 0 had rows that were
in epoch 3.

**The cause.** A forgotten batch counted as being in epoch 0.

**The fix.** It counts as being in the latest announced epoch.

**Tests.** `test_forgotten_batches_are_proved_by_later_ones_and_the_named_epoch_has_them`.
