# A live session got `410` for its second input

**Fixed.**

**How it showed.** An independent test of an ageing cluster sent links in one session for 320 epochs, and then a flag.
The flag got `410` at every attempt, while links were still taken.

**Cause.** An id holds a hash of the input and the producer together. The flag had no record, and another session of
that epoch had ended, so it might have been that one's.

**Fix.** From format 17, the sessions that name one epoch and cluster end together. Until then none of their records is
dropped, so an id without a record is new. A restore or salvage keeps that knowledge, which it did not until an
independent test of the fix.

**Not chosen.** A hash of the name alone in each id would change every batch's command. Telling users to begin a session
for each input was only a weaker promise.

**Cost.** A session can outlive its 300 epochs. Up to 100,000 such records are kept. Beyond that, and for sessions from
before the upgrade, they end singly as before.

**Test.** `a_session_lives_for_every_input_while_it_sends_to_any`.
