# A load in several epochs is repeated by a much later failure

**Partly fixed.**

20M links were loaded as ten epochs, and all were announced. After 30 s of rest one node was killed, and the next epoch
took 28 to 59 s.

**Cause.** Only the first of several like epochs counts as a bulk load, and waits for its checkpoint. Any other
checkpoint is cut at the epoch that is open when it is planned, so those that closed while one was pending stayed
unsaved until a later close.

**Fix.** [The same rule](bug-each-recovery-is-longer-than-the-last.md) keeps such epochs from holding over 10 s of work.
While a checkpoint's epoch is closed, the open epoch's input counts too, as far as it comes faster than it can be
computed. So a large epoch waits to be filled until it has a cut of its own. Later epochs are limited alike, or they
could all close at once. A producer that waits for each announcement is never behind, so for it the checkpoint is only
hurried.

**Tests.** `a_load_in_several_epochs_is_not_left_unsaved` and the two after it, which assert on the unsaved input. The
first reproduction passed that day even without the fix, so it was run again with an epoch every 200 ms, once each, on
four busy cores:

| | Saved, of 10 epochs | Recovery | Time to load |
|---|--:|--:|--:|
| Before | 2 | 45.3 s | 49 s |
| After | 9 | 5.4 s | 77 s |

**Cost.** That load took over half as long again, since the workers have no input while the last of each wait's
checkpoint is saved. Its last batch waited 68 s to be taken, where it had waited 24.

**What is left.** Input is reckoned at the speed of the last 16 epochs, or at 2.5 MB a second on each node if there is
more of it than was timed. A load that is far slower for its size can be acknowledged whole before any of it has been
timed: `known_bug_a_load_that_is_far_slower_than_earlier_input_can_stay_unsaved`. So can one that is sent ahead to a
node that has timed nothing: `known_bug_a_load_that_is_all_sent_ahead_of_the_first_close_can_stay_unsaved`. And input
waits only 15 s for a save, so with a state that takes longer, what comes during the rest of the last save stays
unsaved: `known_bug_a_load_can_stay_unsaved_if_a_save_takes_over_15_s`. These two leave 36 and 32 s of work unsaved,
where 12 are allowed. The first passes if an epoch is timed beforehand, and the second if a save takes 8 s and not 24.

**What was rejected,** by argument.

- The earlier cut that was made for [tight disks](bug-tight-disks-stall-an-epoch-for-good.md) costs the very replay that
  this bug is about, with no failure at all.
- Workers cannot cut at the last closed epoch once they are past it, even if the open one is empty: the main job begins
  to compact as an epoch starts.
- Marking each such epoch as a bulk load takes the cut from the last, since an engine keeps one at a time, so a run of
  them would be neither saved nor announced. An engine that kept a second cut, at the newest complete epoch, would cure
  what is left.
