# Moving the chain's owner cost a full save, and input waited for it

**Partly fixed.** A run on 128 real machines found this, with 5 replicas of 18 members, at scale 1 and seed 17432. Input
was refused for over 20 s, until the run was ended, though no machine had failed.

## The cause

Only the replica that owns the chain can save an increment. The rule that [moves a losing
replica](../losing-replicas.md) asked whether another replica was announcing, and never whether another could save. It
waited for the owner's seal, which we took for the moment with the least to replay. But the next increment was already
overdue by then, and the replay was ten epochs long.

| Seconds after the move | What the logs and the counters show |
|--:|---|
| 0 | The checkpoint of epoch 58 is sealed, and epoch 68 has closed. The owner is moved at once. |
| 0 to 8 | Its successor restores. Nothing is saved, and an epoch closes each second. |
| 8 to 14 | It replays, at about the pace of the closes. |
| 14 | Another replica begins a full save, at 2 to 3 GB a second. Over 20 epochs are unsaved, so input waits. |
| 33 | The full save is not yet sealed. The run ends. |

The leader logs no decision about a cut, so this step is read from the code. The successor inherits the chain. It is
waited for as long as a full save would take, less the share of the limit that is used, and keeps its cut only if it is
half way there by then. A restore counts as no progress. So the patience shrank while it restored, and ran out just when
a full save could least be afforded.

**The two earlier refusals, of 7 to 8 s, came from the same owner being slow.** It began to save epoch 47 about 8 s
after that closed, and epoch 58 about 5 s after. The saves then took 9 to 10 s, so over 18 epochs were unsaved, which
was the limit. Other replicas were announcing, but that is no reason to take input. A failure of 63 machines breaks all
five, and the recovery must then replay everything since the checkpoint.

## The fix

The only replica that can extend the chain swaps no members while its restore and replay would outlast that patience.
Nor does it while they, and one more increment, would take the unsaved work over its limit. Other replicas are moved
meanwhile, and the limit is unchanged.

The story is `an_owner_that_is_losing_the_race_is_moved_only_once_that_costs_no_full_save_and_no_input`. Its epochs take
0.6 s and its increments 8 s. Without the fix the owner is moved, the next increment covers 15 epochs, and input is
refused. With it no input waits, and the owner is moved 2 s after the load has eased. The story shows the refusal, and
not the full save. The fix has not been run on real machines.

| Option | Verdict |
|---|---|
| Let a moved owner keep its cut, however long it takes | That spares the full save, but input waits for the restore and the replay. Two other moves in that run took 20 and 33 s to restore. |
| Hand the chain to another replica first | Replicas differ in their inner states. The heir must save in full, or restore from the latest seal before the next one comes. |

## What remains

- The patience no longer shrinks near the limit, and input is [paced](../pacing-input.md) while the owner is waited for.
- An owner that has time only for its replay is now [moved once its new members have fetched
  ahead](../the-last-member-of-a-save.md). One that has no time even for that still stays on its slow machines.
- A restore is judged by the speed of saves. One that takes far longer can still cost a full save.
- A fault, the relief of a straggler and a change of membership move the owner as before.
