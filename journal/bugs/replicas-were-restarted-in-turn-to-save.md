# Replicas were restarted in turn to save, and none ever did

**Partly fixed.** A run on 128 real machines found this, with 5 replicas of 18 members and seed 58611. No machine had
failed. Input was refused for 38 s, until the run was ended. So no epoch closed, and none was announced.

## The cause

The chain's owner was far behind, and 28 epochs were unsaved. The two epochs that are let in at the limit had been used,
so the producer could not finish the open epoch. Two rules then undid each other.

1. A checkpoint is planned at the open epoch. No close comes for 3 s, so its replica is restarted, to save the last
   closed epoch. It must restore, and replay all 28.
2. Other replicas have passed that cut, so the saver counts as a laggard. At the limit it has 4 s to get half way. Its
   cut is given up, and one is planned for another replica, at the open epoch.

Replicas 1, 3, 1 and 3 were restarted 12, 7 and 7 s apart, which at the end is the sum of those two waits. The leader
logs no decision about a cut, so the second step is read from the code, and the story below takes it.

## The fix

A generation that was started to save the last closed epoch keeps its cut, unless it stalls for 20 s. Any other replica
would have to restore and replay as well. The limit is unchanged.

The story is `replicas_are_not_restarted_in_turn_for_a_save_that_no_close_comes_for`. Without the fix its saver loses
the cut after 5 s, and the other replica is restarted 3 s later. The fix has not been run on real machines.

## What remains

**The wait ends, but it is long.** In that run it would be about a minute, by the pace of its restores, replays and
[full saves](moving-the-owner-refused-input.md). There are two ways to shorten it, and neither is built.

- Replicas that had caught up stood idle, and one more close would have let them save with no replay. The two epochs
  that are let in count even if no cut is planned at them, or if the leader gives that cut up itself.
- The restarted replica begins from the sealed checkpoint, so it could save an increment. It saves in full, since the
  cut that it replaces was a full one.
