# A brief jump of most clocks made every later sighting lapse

**Fixed,** for a jump that is brief, and that the leader sees.

**How it showed.** An independent test of an ageing cluster put two clocks of three a year ahead for 2.5 s. Epochs
closed a year ahead from then on, so no sighting linked, and nothing said why.

**Cause.** Any step forward was taken at once, and closing times never decrease.

**Fix.** The rule for [a slow clock](a-slow-clock-in-a-bare-majority-stops-time.md) also doubts a time that is over 10 s
beyond the expected one. It is believed after a thousandth of the leap, and at least 15 s, or when a close says
`at=now`. `status` warns if epochs close ahead of the clocks.

**Not chosen.** To close by the expected time meanwhile would keep lapsed sightings after a true leap, as when machines
were frozen. To let times go back would not bring back what has lapsed.

**Tried first.** The expected time never came down, so an independent test of the fix got a second leap believed at once
after a first had been set back. It now follows the log when the node's own clock agrees.
`a_leap_that_was_believed_and_set_back_is_doubted_again` shows it.

**Cost.** Closes wait 15 s after a suspend of up to four hours, and 86 s for each day of a longer one.

**What is left, and why it has no fix.** Take two runs. In one, all nodes are down for a year. In the other they are
down for a minute, and boot with clocks a year ahead. Every disk, clock and message is the same in both, so the nodes do
the same. If they close an epoch, its time is wrong in the second. If they wait for an operator, the first does not
recover by itself, as it is promised to. A bound on the outage would only choose where each failure begins. The same
holds for a false leap that lasts, against machines that were frozen.
Such a leap [can now be undone](a-false-leap-lapsed-sightings-for-good.md).

[Four siblings](steps-of-the-clocks-that-were-misjudged.md) were found and fixed later.

**Tests.** `a_brief_leap_of_most_clocks_closes_no_epoch_even_under_a_new_leader`,
`a_leap_is_believed_once_it_has_lasted_or_a_close_has_confirmed_it`, and the end of `acceptance/test_clocks.py`.
