# A load in several epochs is repeated by a much later failure

**Fixed.** It took four steps.

20M links were loaded as ten epochs, and all were announced. After 30 s of rest one node was killed, and the next epoch
took 28 to 59 s.

**Cause.** Only the first of several like epochs counts as a bulk load, and waits for its checkpoint. Any other
checkpoint is cut at the epoch that is open when it is planned, so those that closed while one was pending stayed
unsaved until a later close.

**Fix.** [The same rule](each-recovery-is-longer-than-the-last.md) keeps such epochs from holding over 10 s of work.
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

**A second fix, for what that forecast missed.** A load was still acknowledged whole if it was far slower for its size
than earlier input, if it was sent ahead to a node that had timed nothing, or if it came during the rest of a save that
took over 15 s. The last two left 36 and 32 s of work unsaved. One rule covers all three, since it goes by what the
epochs have taken: [a quiet cluster saves its last closed epoch](../../crates/cluster/README.md#a-bound-on-the-replay)
(`cluster/src/execution/pause.rs`). Workers cannot cut at an epoch once they have begun the next, even an empty one,
since the main job compacts as an epoch starts. So they no longer begin it until they know that little is unsaved. The
tests are `a_load_that_is_far_slower_than_earlier_input_is_not_left_unsaved` and its like for the other two cases, and
three from `a_quiet_cluster_saves_its_last_closed_epoch_with_no_replay_and_no_close`.

It costs a new command in the log, and a field in heartbeats. Work at the start of an empty epoch waits for the one
before to complete. With over 10 s unsaved it also waits for the first batch, the close or the cut, even under steady
input. So a producer that sends each epoch all at once then waits for that work too. Input that comes during that save
may wait for it. We have not measured what it does to latency.

On real processes that shared one busy core, 4M links were sent ahead as ten epochs. One node was killed after a rest,
and the next epoch took 38.7 s before this fix and 6.2 s after it, with the same digest. The simulator seldom has so
much unsaved, so we also ran it with the 10 s and the 3 s set to nothing. In 1,600 seeds members made 45,000 such cuts.
One seed with tight disks stalled, as it does without the fix.

That could not have shown a wrong cut, since the simulator's job does nothing as an epoch starts: with the pause
ignored, 100 seeds passed. So we gave it keyed state that each start changes. With the pause ignored, 21 seeds of 40
then failed. With it kept, and the 10 s set to nothing or to 30 ms, about 1,900 seeds in all modes made 38,000 such
cuts, and none was wrong. That state is now kept: `--lulls` has it, and brings such cuts about with the timings that
ship. `--plant ignored-pause` shows a wrong one being caught.

A review found that it could save a wrong checkpoint. A generation that retries a failure admits epochs by a rule of its
own, which overrode the pause. So if the failure was in the open epoch, the cut held that epoch's start, and the next
restore did it again and announced a wrong digest. The pause now comes last:
`nor_is_one_whose_start_has_failed_and_is_being_tried_again`.

It could also refuse input for good. Each member times the epochs itself, so one may go on while another offers a cut.
The records that the second then held back counted as a backlog, which refused the very batch that would have ended its
pause. Even one such record made it seem busy, so that a small node could not borrow the memory for that batch. A member
that offers a cut now reports no backlog: `input_is_taken_when_only_some_members_offer_a_cut` and
`so_does_input_while_only_some_members_offer_a_cut`.

**A third fix, for a next epoch that is begun and left open.** Its first batch ended the pause, so the load stayed
unsaved until it closed. Now batches wait for the pause, unread by the workers, and the ledger plans a late cut whatever
the open epoch holds. A producer may need its batches computed before memory has room for the rest. So an offer that has
kept them waiting for 5 s lapses, and a member that hears of the cut after that has it dropped. The tests are
`a_load_is_not_left_unsaved_if_the_next_epoch_is_begun_and_left_open`, the four after it (of which the first passes
without this fix too), and the last batch of `so_does_input_while_only_some_members_offer_a_cut`.

We ran the simulator with the 10 s set to 33 ms, the 3 s to nothing and the 5 s to 200 ms. In 360 seeds, members made
9,700 cuts before a begun epoch, and none was wrong. But in one seed every offer lapsed, and each time took the place of
the ordinary cut, so nothing was saved. So after a lapse, batches wait for no further offer until a checkpoint has been
sealed: `no_further_offer_then_takes_the_place_of_the_cut_that_a_close_brings`.

A review found that this fix could refuse input for as long as a save lasted. Only an offer lapsed, and none is made
while an earlier epoch is being saved. Meanwhile the waiting batches took up the room in memory. Or a member that had
gone on filled the backlog of one that had not. That wait now lapses too, after 15 s in which the member's backlog is
over its limit, or memory has no room for as much again as the open epoch holds:
`and_while_they_wait_for_a_save_that_never_ends` and `and_when_only_some_wait_for_a_save_that_never_ends`. A batch that
is larger than all those before it together can still be refused until the save ends.

Its cost is that work on the open epoch no longer overlaps with the last closed one. Three nodes at 150,000 changes a
second did not show it: the median epoch took 28 ms, and 32 on an earlier build, in one run each. We have not measured
it on many machines. With over 10 s unsaved, it waits until its own close, or for any save under way and 3 s more.
Memory is reserved for such input at its dearest, so a node that is short of it may refuse more meanwhile. The rule by
which the ledger applies a late cut has changed, but no format has.

**A fourth fix.** Once a pause has lapsed, the workers have begun the open epoch, so the load stayed unsaved until the
next close. After a minute without one, the leader now makes the earlier cut that is rejected below as the first resort:
`a_load_is_saved_in_the_end_though_the_pause_has_lapsed_and_no_close_comes`.

**What was rejected,** by argument.

- The earlier cut that was made for [tight disks](tight-disks-stall-an-epoch-for-good.md) costs the very replay that
  this bug is about, with no failure at all.
- Marking each such epoch as a bulk load takes the cut from the last, since an engine keeps one at a time, so a run of
  them would be neither saved nor announced. An engine that kept a second cut, at the newest complete epoch, would need
  no pause, but would keep old values all the time.
