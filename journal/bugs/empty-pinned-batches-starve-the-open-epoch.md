# Empty batches that are pinned ahead starve the open epoch

**Fixed.**

An independent test of tokens and limits took all million ids for epoch 20.

**Cause.** The future's share counted only bytes.

**Fix.** A node refuses pinned batches once later epochs hold 125,000.

**Test.** `test_batches_that_are_pinned_ahead_get_only_a_share_of_the_ids`.

**Cost.** A pinned batch asks the control thread once more.
