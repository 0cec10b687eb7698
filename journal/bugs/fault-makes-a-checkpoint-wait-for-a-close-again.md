# On full disks, a fault makes the checkpoint wait for a close all over again

**Fixed.**

With `--tight-disks`, seed 811615 was still announcing its last epoch when its 30 s were up. It had passed since
[the checkpoint that input waits for was hurried](checkpoint-that-input-waits-for-is-late.md), until other changes
had another node win an election. That one had a full disk and a broken link, so it was given workers and could not
save. Nothing was lost.

**Cause.** It made way after 10 s, as it should. But the checkpoint, which was cut at the last closed epoch, went with
its generation. The next was planned at the open epoch, and waited 3 s for the close that had not come before. Then a
third generation replayed everything once more.

**Fix.** While input waits for room, a generation that replaces one which is saving a closed epoch cuts at the last
closed epoch itself. It has to replay anyway. The seed's checkpoint is sealed 2.6 s sooner, with one generation fewer.

**Test.** `workers_that_replace_those_saving_to_make_room_go_on_saving_without_waiting_for_a_close`, and the seed in
`seeds_whose_checkpoints_were_once_late_on_tight_disks_pass`. The case is rare: of 1,000 fresh seeds, the same one fails
with and without the fix. In that, 910785,
[a bare majority has no room](bare-majority-has-no-room-for-a-checkpoint.md).

**Cost.** If the open epoch does close just then, its input is trimmed only by the next checkpoint.
