# A load that rests unsaved makes a recovery late

**Open.**

**Found by** the second reader of the [weakened tests](../weakened-tests.md).

**How it shows.** A story loads five epochs and begins a sixth, which nobody closes. One member hears of the planned
cut too late, so it is given up. The story then rested for 120 s before it killed a node, and passed. With rests of 0 to
95 s the whole load was still unsaved, and the next epoch took 31 to 39 s, in each of 16 runs.

**Cause.** Workers that have begun an epoch cannot cut before it. The leader waits for `STRANDED_AFTER`, a minute,
before it spends a replay on an earlier cut, and that replay takes about as long as a recovery. The load had been sent
ahead before any epoch was timed, so it was over the limit on unsaved work.

**Not tried.** A shorter wait would only narrow the window. To close it, an engine must keep a second cut, at its newest
complete epoch, which [costs memory all the time](failure-after-a-load-in-several-epochs.md).

**Test.** `known_bug_a_failure_repeats_a_load_that_has_rested_unsaved_for_most_of_a_minute`
