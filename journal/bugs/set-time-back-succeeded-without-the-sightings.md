# `set-time-back` succeeded without bringing the sightings back

**Fixed.**

**How it showed.** An independent record of clients had the clocks leap 55 s. The command said that the time was set
back, and later final epochs lacked a sighting whose time had not come.

**Cause.** The ledger notes only leaps of over a minute, drops a leap's last minute, and forgets one when memory is
short. The command asked about none of that.

**Fix.** The ledger sets the time back only to a time after which all that the leap skipped is kept. Otherwise the
command refuses, and says how long to wait. `--allow-loss` goes on, since nobody can wait out a leap of a year.

A sighting that outlasts the leap, and then lapses by the wrong clocks, is not kept either, and the ledger cannot tell
whether there was one. So each worker stores the latest such `until`, of a sighting or a keyed row, and the node asks
the job first. Epochs can close between that question and the step. If any has, it asks again, and fails though the time
is set back.

**Cost.** Without `--allow-loss`, the command needs a job that answers. A busy cluster whose sightings last longer than
the leap has always lost some, so its operator must wait out the leap, or send them again.

**Tests.** `the_time_is_not_set_back_to_before_what_may_be_forgotten`,
`test_the_time_is_not_set_back_unasked_once_a_link_has_outlasted_the_leap_and_lapsed`, and
`test_what_a_leap_has_lapsed_is_given_up_if_input_is_refused_for_memory`, which now expects the refusal first.
