# `set-time-back` succeeded without bringing the sightings back

**Partly fixed.**

**How it showed.** An independent record of clients had the clocks leap 55 s. The command said that the time was set
back, and later final epochs lacked a sighting whose time had not come.

**Cause.** The ledger notes only leaps of over a minute, drops a leap's last minute, and forgets one when memory is
short. The command asked about none of that.

**Fix.** The ledger sets the time back only to a time after which all that the leap skipped is kept. Otherwise the
command refuses, and says how long to wait. `--allow-loss` goes on, since nobody can wait out a leap of a year.

**What is left.** A sighting that outlasts the leap, and then lapses by the wrong clocks, is not kept. The ledger cannot
tell whether there was one, so to refuse for that would refuse every time. Left to try: have the job report the latest
`until` that it has forgotten.

**Tests.** `the_time_is_not_set_back_to_before_what_may_be_forgotten`, and
`test_what_a_leap_has_lapsed_is_given_up_if_input_is_refused_for_memory`, which now expects the refusal first.
