# Loads that were run again after a salvage closed the wrong epochs

**Fixed.**

An independent test of operations ran its script of loads again after a salvage. Files that were whole closed the
reopened epoch, so the missing links came after their unlinks. Every command succeeded.

**Cause.** Each file started again, and closed as many epochs as at first, whichever was open.

**Fix.** A file that [lies before the first missing batch](dated-loads-failed-after-a-restore.md) is not sent again. One
that is sent again goes by the epochs of its kept batches: it closes those before them, and ends a slice only in an
epoch that has its rows. Where order matters and a file's old epoch has closed again, its missing batches are refused.
That happens only if they were [given up](resending-lost-the-order-of-rows.md).

**Tests.** `test_loads_that_are_run_again_after_a_salvage_put_each_slice_in_its_old_epoch` and
`test_a_load_refuses_to_put_a_lost_link_after_its_unlink`.
