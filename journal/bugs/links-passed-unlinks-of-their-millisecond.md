# Links passed the unlinks of their millisecond

**Fixed.**

**How it showed.** An independent test of the connector unlinked and linked 20,000 pairs with one timestamp. The
connector stopped at a late unlink, and with the option that it advised, only 3,831 pairs ended linked.

**Cause.** If one timestamp did not fit a batch, the main topic got the room first.

**Fix.** In the merge, a queue of unlinks comes first within a millisecond.

**Tests.** `no_link_passes_an_unlink_of_its_millisecond_though_they_fill_several_batches`.
