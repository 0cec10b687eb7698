# A keyed link that had lapsed early could not be sent again after `set-time-back`

**Fixed** from format 20. A key that lapsed in an earlier format needs a greater version.

**Found by** an independent test of the fraud job.

**How it showed.** A keyed link outlasted a false leap, and then lapsed by the wrong clocks. After the time was set
back, its row was sent again and acknowledged, but linked nothing.

**Cause.** A lapse was stored just as a deletion is, and a deletion wins a tie.

**Fix.** A lapse has its own mark, which loses every tie. Epochs of earlier formats replay as they were.

**Test.** `a_keyed_link_that_has_lapsed_early_links_again_if_it_is_sent_after_the_time_is_set_back`.
