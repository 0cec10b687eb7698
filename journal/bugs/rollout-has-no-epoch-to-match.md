# A rolling upgrade stalls with no epoch to match

**Fixed,** but for the cases below.

An independent test of upgrades restarted three nodes under load. The old build lost the nodes to compute, by tight
memory or a crash, while the checkpoint covered every announced epoch. Neither build ever announced again.

**Cause.** A trial needs an epoch after the checkpoint, and nothing kept one.

**Fix.** During a rollout, the root sends a checkpoint's summary, which seals it, only once a later epoch is recorded.
That needs no new format. The case of tight memory is [refused beforehand](rollout-has-no-room-for-either-build.md). To
pass an empty trial was rejected, since it would turn a stall into wrong answers.

**Test.** `the_new_build_has_an_epoch_to_match_if_the_last_old_node_dies_just_after_a_checkpoint`. The first script now
never finds a moment at which the checkpoint covers the latest epoch.

**Cost.** A recovery during a rollout replays an epoch or two more.

**A rollout that began with every epoch saved** stalled as well, if the operator restarted two nodes of three by the
manual and the third then died. A node of the new build is now not ready until there is an epoch to match, and `status`
says so. The old build therefore keeps every other node until either build can go on. With manual epochs, the close that
the trial needs is due after the first restart instead of a later one. Test:
`a_rollout_that_begins_with_every_epoch_saved_takes_no_second_node_until_it_has_one_to_match`.

To refuse such a rollout was weighed. Where epochs are rare, each can be saved soon after its close, and no rollout
might ever begin.

**An urgent checkpoint cannot be put off,** since a bulk load's announcement or held input waits for it. It stalled a
rollout whose old nodes were then lost. From format 18, such a seal keeps the checkpoint before it and the input since,
as it would for a slower replica, and a trial starts there. They go when the next epoch is recorded, or input needs
their room. The cost is that room, and a trial that may compute a whole load again. Tests:
`a_rollout_finishes_if_the_old_build_is_lost_after_an_urgent_checkpoint` and
`a_trial_that_starts_before_the_checkpoint_still_finds_other_answers`.

To have `upgrade --rolling` wait for an epoch was weighed too. A script that closes one only after the first restart
follows the manual, and would then wait for ever.

**What is left.** If every epoch is saved as the rollout begins, an operator who does not wait for readiness can still
take the old build's nodes away. And nothing is kept before format 18, or on full disks. If the old build's nodes are
then lost before the next epoch, one must be started with it again. To end that, the ledger would have to keep an
earlier checkpoint and its input at all times. [We tried that](../../experiments/always-keep-an-epoch-to-try.patch), for
as long as a checkpoint covers every epoch. The stall was gone, and six of the tests of nearly full disks failed: a save
that is made to free room then frees none, so those clusters refused input early.
`known_bug_a_rollout_that_begins_with_every_epoch_saved_stalls_if_the_old_build_is_lost_at_once` shows it.
