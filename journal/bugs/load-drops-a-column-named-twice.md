# `--columns to=device,to=card` dropped the devices

**Fixed.**

**How it showed.** A trial as a fraud team hoped for two links from each row, and got only the cards, with a note.

**The cause.** The later pair replaced the earlier.

**The fix.** It is refused.

**Tests.** `test_no_column_is_dropped_for_being_named_twice_and_numbers_get_no_kinds`.
