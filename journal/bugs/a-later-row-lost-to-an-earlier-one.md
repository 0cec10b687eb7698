# An unlink or a clearing lost to a row that was acknowledged before it

**Fixed.** On a timer, a batch is held while the open epoch may have a row that beats it.

**How it showed.** A review of wrong answers sent a link, waited for its acknowledgement, and sent its unlink. The link
stayed, 20 times of 20, and so did a cleared flag. A lower hub limit lost to a higher one in the same way.

**Cause.** Both rows fell into one epoch, whose rows have no order. The manual said so, but on a timer a sender cannot
choose its epoch.

**Fix.** See [the design](../order-of-rows.md). A salvage had the same fault in its open epoch: a lost unlink was resent
after the timer had closed that epoch, and cleared a link that had followed it.

**Tests.** `acceptance/test_order.py`, and
`the_open_epoch_must_stay_open_for_a_lost_unlink_that_a_kept_link_has_followed`.
