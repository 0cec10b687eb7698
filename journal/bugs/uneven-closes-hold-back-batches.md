# Batches are held back for a cut if closes come unevenly

**Fixed.** While a long save ran under steady input, members held the open epoch's batches, so that they could offer a
late cut. The close came first, and the whole epoch was then still to compute.

**Cause.** Members do not pause if a close is near. But they knew that only from a forecast, and there is none while
closes are uneven, as after any stall.

**Fix.** Without a forecast they go by the last gap between closes. A close that is a little overdue is near, too.

**Test.** `so_it_is_if_the_closes_come_unevenly`
