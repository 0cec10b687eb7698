# On slow and full disks, recovery is late if a producer has run ahead

**Open.**

With `--tight-disks`, seeds 812821, 831421 and 841475 missed the simulator's limit for slow disks, which is 30 s and 60
syncs. Every sync took 3 to 5 s, and the leader was restarted. Epochs were being announced when the time was up, and
nothing was lost.

**Cause.** Three costs add up. The election and the restart take 25 to 40 syncs, with the checkpoint that input waits
for. Each epoch that a producer has run ahead to then takes five or more, since it is closed only after the one before.
And in all three seeds a new leader resigned for want of a majority, which had to include the restarted node. That
counts only once its start has committed, and the leader waits for that by a back-off that is still growing.

Seed 31002834 was late for a further reason. At a bare majority, with syncs of 5 s, input was refused for 139 s while
two checkpoints were saved. That was 70 s, which was in time, before
[more room was kept for them](bare-majority-has-no-room-for-a-checkpoint.md).

**Test.** `known_bug_recovery_on_slow_and_full_disks_is_late_if_a_producer_has_run_ahead`. It sets up the first two.

**Tried.** A leader waited three times the back-off for its majority. In 16 variants of that story, those with a
needless election fell from 11 to 5, and recovery was up to 13 s shorter, of 120 to 285. That is less than one epoch, so
we undid it.

**Not tried.** A leader could stay for as long as the start of a node that it reaches is on its way through the log. A
commit could take fewer syncs, which is the only thing that would help with the epochs.
