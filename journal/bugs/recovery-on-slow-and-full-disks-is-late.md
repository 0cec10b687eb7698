# On slow and full disks, recovery is late if a producer has run ahead

**Partly fixed.** The story now keeps the simulator's limit, but only just, and that is still minutes.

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

**Fix.** Ticks keep a slow log busy all the time, and a node began its next write the moment that the last had ended.
The entry that answered that write came a round trip later, and so waited for two syncs. Now the log's writer pauses for
50 ms after a write that has taken over a second. With syncs of 4 s, a close takes 3.2 of them, where it took 4.0. The
story takes 265 s, where it took 330. Its limit is 270.

**Cost.** After one slow write on a sound disk, the next begins up to 150 ms later.

**Tests.** `no_round_of_a_commit_just_misses_a_slow_write`, and
`recovery_on_slow_and_full_disks_takes_few_syncs_though_a_producer_has_run_ahead`, which sets up the first two costs.

**Tried.** A leader waited three times the back-off for its majority. In 16 variants of that story, those with a
needless election fell from 11 to 5, and recovery was up to 13 s shorter, of 120 to 285. That is less than one epoch, so
we undid it.

**Not tried.** A leader could stay for as long as the start of a node that it reaches is on its way through the log. To
close several epochs in one commit would not help a producer that waits for each.
