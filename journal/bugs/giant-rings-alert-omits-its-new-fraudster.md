# A giant ring's alert omits its new fraudster

**Fixed.**

An independent test of a fraud team's work linked a flagged account to a ring with 1,200 flags. No field of the alert
named it.

**Cause.** `flagged_members` kept the 1,000 smallest.

**Fix.** It keeps the newly flagged first, and then those from the smallest earlier rings. It is still in ascending
order. Stored alerts keep their layout, and digests do not cover them.

**Test.** `the_alert_of_a_ring_with_over_1000_flags_names_those_that_are_new_to_it`.

**What remains.** No alert names an account whose flag was cleared, or marks which flagged members are new. That needs
another list in the stored alerts.
