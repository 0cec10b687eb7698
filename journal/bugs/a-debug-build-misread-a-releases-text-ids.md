# A debug build would have misread a release's text ids

**Fixed.** Only builds with debug assertions had it. A review of the design found it by reading.

**Cause.** `STARTS_TOLD_APART` was smaller in such a build, and it decides how a tenure is stored. So a test that gave
it a release's checkpoint would have read live ids as having ended.

**Fix.** It has its released value in every build.

**Test.** `a_tenure_that_a_release_has_saved_reads_the_same_in_every_build`.
