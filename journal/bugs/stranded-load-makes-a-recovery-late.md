# A load that rests unsaved makes a recovery late

**Partly fixed.** Such a load is saved 47 s sooner. A failure before that save ends still repeats it.

**Found by** the second reader of the [weakened tests](../weakened-tests.md).

**How it shows.** A story loads five epochs and begins a sixth, which nobody closes. One member hears of the planned
cut too late, so it is given up. The story then rested for 120 s before it killed a node, and passed. With rests of 0 to
95 s the whole load was still unsaved, and the next epoch took 31 to 39 s, in each of 16 runs.

**Cause.** Workers that have begun an epoch cannot cut before it. The leader waited for `STRANDED_AFTER`, a minute,
before it spent a replay on an earlier cut, and that replay takes about as long as a recovery. The load had been sent
ahead before any epoch was timed, so it was over the limit on unsaved work.

**Fix.** Work that is over three quarters of its limit waits 13 s, and not a minute, unless a timer will close the epoch
before a replay could end. Less work than that can be repeated in time, so it waits as before.

**What failed.** A wait of 8 s took the place of the cut that the next close would have brought:
`no_further_offer_then_takes_the_place_of_the_cut_that_a_close_brings`.

**Cost.** A producer that pauses for 16 s in the epoch after such a load can cause a replay, for which look-ups wait.

**Test.** `a_failure_does_not_repeat_a_load_that_has_rested_for_most_of_a_minute`, whose body is unchanged.

**Still open.** `known_bug_a_failure_repeats_a_load_whose_cut_has_just_been_given_up`. Both stories set a failure timeout
of 30 s, which lengthens their recovery. To close the window, an engine must keep a second cut, at its newest complete
epoch, which [costs memory all the time](failure-after-a-load-in-several-epochs.md). We have not tried that.
