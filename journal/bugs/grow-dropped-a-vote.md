# `grow` dropped a confirmed vote to close

**Fixed.**

An independent test of upgrades and resizing found that the epoch stayed open after both parts had voted.

**Cause.** A salvage drops the votes, since it may lack batches that they were cast after, and `grow` is a salvage.

**Fix.** `grow` lacks nothing, and keeps them. A salvage now also drops the closing time that they asked for.

**Tests.** `test_grow_keeps_the_settings_and_the_votes`.
