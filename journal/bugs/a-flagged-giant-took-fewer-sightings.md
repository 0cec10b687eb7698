# A giant with many flags took a third fewer sightings

**Fixed.** It was never released.

**How it showed.** An independent test of the rings flagged one account in 60 of a growing giant. Sightings were refused
for memory at 530,000 accounts, where release 0.6 took 820,000. No answer was wrong.

**The cause.** The new [cache of flags](../flags-by-ring.md) priced 64 watched accounts for each flag. Release 0.6 did
so only in an epoch that left the ring alone, and a busy giant is never left alone.

**The fix.** A ring's first flag counts for 64, and each further one for the one piece that it can give an alert of its
own. The same case now takes 785,000 accounts, beside 780,000 in 0.6.

**Test.** `each_further_flag_in_a_giant_has_only_one_more_account_watched`.
