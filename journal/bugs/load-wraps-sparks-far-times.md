# `load` read Spark's times after 2262 as times in the past

**Fixed.**

**How it showed.** An independent test of the clients found it. Sightings until 9999-12-31 were read as 1816, and linked
nothing.

**The cause.** The library reads INT96 as nanoseconds, which wrap.

**The fix.** The column is first read in seconds, and then in the finest unit that holds all its times. A dictionary of
INT96 now works, and `Date64` is refused like any bare date.

**Its cost.** Such a column is decoded twice.

**Not chosen.** Always reading microseconds would change the id of a loaded file that has nanoseconds.

**Tests.** `test_sparks_far_times_stay_in_the_future_and_a_bare_date_is_refused`,
`test_sparks_times_keep_the_nanoseconds_that_a_files_id_has`.
