# CSV from polars or pyarrow was refused for its time zones

**Fixed.**

**How it showed.** Two independent tests of the clients saved sightings with `write_csv`, and `load` refused them.

**Cause.** Those programs write `-0500`, where RFC 3339 has `-05:00`.

**Fix.** The colon is optional. The library's lenient parser was not used, since it also takes short years.

**Cost.** None.

**Test.** `test_a_zone_needs_no_colon_as_polars_and_pyarrow_write_it`.
