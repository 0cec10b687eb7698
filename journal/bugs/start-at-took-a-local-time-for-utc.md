# `--start-at` took a local time for UTC

**Fixed.**

**How it showed.** An independent test of a newcomer's path gave a time with no zone, 5.5 hours east of UTC. Those hours
were left out.

**Cause.** The option was read as a row's time is.

**Fix.** It needs a zone.

**Tests.** `test_a_time_without_its_zone_is_refused`.
