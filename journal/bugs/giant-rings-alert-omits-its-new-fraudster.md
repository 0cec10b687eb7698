# A giant ring's alert omits its new fraudster

**Fixed.**

An independent test of a fraud team's work linked a flagged account to a ring with 1,200 flags. No field of the alert
named it.

**Cause.** `flagged_members` kept the 1,000 smallest.

**Fix.** It keeps the newly flagged first, and then those from the smallest earlier rings. It is still in ascending
order. Stored alerts keep their layout, and digests do not cover them.

**Test.** `the_alert_of_a_ring_with_over_1000_flags_names_those_that_are_new_to_it`.

**Its sibling.** No alert named an account whose flag was cleared, and a cut list could not show it by its absence. An
alert now has `cleared`, for [epochs of format 17](an-upgrade-rewrites-a-final-alert.md). One with no such list is
stored and served as before. Python's table of alerts has gained a last column.
`test_a_giant_rings_alert_shows_whose_flag_was_cleared` shows it.
