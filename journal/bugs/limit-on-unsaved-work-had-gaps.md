# The limit on unsaved work was lifted in four cases

**Fixed.** The estimate can still be [too low](replay-is-slower-than-its-estimate.md).

**How it showed.** [The first fix](unsaved-work-has-no-limit.md) listed three, and a second reader found that no
test covered busy time at all. A job that does its work before each close shows them all.

| Case | Cause | Fix |
|---|---|---|
| Several replicas, during a full save | Busy time was left out on purpose. | It counts. The limit also allows for a replica that goes on with three quarters of its nodes, which is less than a bare majority. |
| A new leader | Only the leader heard of busy time. | Each member counts its own. A leader prices the epochs that it has not seen by their size, and adds the 3 s by which its averages lag. |
| No checkpoint is being saved | Input waited only for a cut that had closed. | Two more epochs are let in, since a cut needs a close. Then input waits. The timer closes an empty epoch for each attempt, or it is cut earlier. |
| A replay | A failure erased the busy time of the epochs that were to be repeated. | They keep it until they are timed again. |

While input waits, a checkpoint that is only guessed not to fit is tried, and a slow replica no longer keeps a full one
from being planned.

**Tests.** The stories in `unsaved_work/limit.rs`.

**One test was wrong.** `no_epoch_is_held_back_late_in_a_full_save_of_over_a_minute` required that no input is refused
with up to 120 epochs unsaved. Those machines took 40.5 s to recover with 60 unsaved. Its bounds are unchanged, but it
now ends after 85 epochs, shortly before input must wait.

**Cost.** A sound cluster with two replicas refuses input late in a long full save. One that has no room for any
checkpoint refuses input after 10 to 25 s of work, and no longer only when its disks are full.

**What failed.**

- Letting in only the epoch that a planned cut needed stopped input during the rest after a single failed checkpoint.
- The usual back-off between earlier cuts kept input waiting for over four minutes after a quota had been raised. It is
  now never longer than input has already waited, or 15 s.
