# A long recovery left a third of the survivors idle

**Fixed.** `slow_machines_recover_in_time_with_a_minute_of_epochs_unsaved` began to fail after changes to the job alone,
with a stall of 31.4 s in place of 26.7.

## The cause

Seven of 16 machines are frozen, with 61 epochs unsaved. One replica keeps six of its eight nodes, and so starts again
on those. The other has three left, which stand idle.

| | Notice, s | Restore, s | Replay, s |
|---|--:|--:|--:|
| Before the changes | 3 | 2 | 21 |
| After | 2 | 14 | 15 |

**The test had passed by luck.** The surviving replica happened to have saved the checkpoint, so its workers rolled
back. With the quicker job the other replica saved, and the six had to fetch everything, while the idle three had their
part in memory.

## The fix

Replicas do not merge so as not to disturb a sound one. When none is sound, only one could go on, and over a quarter of
the limit on unsaved work is used, **all the survivors now form one replica.** The price is another restart when the
lost nodes return.

| Slowdown, and unsaved epochs | Before, s | After, s |
|---|--:|--:|
| 5, and a minute | 31.4 | 22.8, and 19.9 to 22.6 on three other seeds |
| 6, and a minute | 36.9 | 27.6 |
| 6, and 80 | | 30.9 |

So [the estimate of a replay](replay-is-slower-than-its-estimate.md) is still too hopeful on such machines. Its test now
has the last row, and the second row is a test that must pass.

## Wrong guesses

The save no longer ended before the fault, so we blamed its pace. Haste from 15% of the limit changed nothing. Delegates
on 16 nodes made it end in time, and the stall was the same: its cut was the first epoch, so it spared the replay only
that one.
