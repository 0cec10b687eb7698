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

**What is left.** An urgent checkpoint is not put off, nor is one that b7f5093d saves or that was sealed before the
rollout began. A lasting loss of the old build's nodes before the next epoch then stalls as before. To end that, the
ledger would have to keep an earlier checkpoint and its input at all times, since a rollout may begin at any. That can
double the disk that a cluster needs, and was not built.
`known_bug_a_rollout_that_begins_with_every_epoch_saved_stalls_if_the_old_build_is_lost_at_once` shows it.
