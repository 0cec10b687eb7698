# The models never checked the sizes of a release

**Fixed.** It was a gap in the tests, and hid no bug that we could find.

**Found by** a review of the design.

**How it showed.** Eighteen sizes of pages, parts and steps in the main job were tiny in every build with debug
assertions. So the tests against the models, and the checker, never ran what ships.

**Cause.** Each constant tested `cfg!(debug_assertions)` by itself.

**Fix.** Each is a `Tuning`, which has both values and makes that choice in one place. The step `released-sizes` runs
the tests of `rings` and `fraud` again with the released values, and one of the checker's clusters runs the program as
it ships.

We did not move them into the job's `Limits`, as the review suggested. Many are read far from any worker's limits, by
reads and by stored values. The tiny values stay the default in tests, since small graphs reach a second page only so.

**Tests.** All 170 tests of those crates passed at their first run with the released values. Most of their graphs fit in
one such page, so only the reproductions and the benchmarks cross those bounds.
