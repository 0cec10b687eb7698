# On full disks, the replica that is to make room first waits 20 s for another

**Fixed.**

With `--tight-disks`, seed 940295 refused input for 25 s after its faults had stopped, and so missed its deadline. It
passed until [a saver's successor took over its cut](fault-makes-a-checkpoint-wait-for-a-close-again.md). Nothing
was lost.

**Cause.** A replica gives an older one 20 s to restore, unless it has heard that one complete an epoch. A node that has
restarted hears of none while no epoch closes, and none could close before this very replica had saved.

**Fix.** A generation that is to save a closed epoch gives no head start.

**Test.** `a_restarted_replica_that_is_to_make_room_gives_an_older_one_no_head_start`, and the seed in
`a_replica_that_is_to_make_room_on_the_disks_does_not_wait_for_an_older_one`.

**Cost.** If an older replica is restoring too, the two share the network, and the first announcement may be later.
