# On the grid, recovery from a lossy minority of nearly half can take over 30 s

**Open.**

**How it showed,** in the simulator, in one of 300 seeds of `--overload --sparse`, which keeps a small cluster to the
grid of one of over 128. Seven of 16 machines were left lossy, the leader among them. Five sound nodes did not hear the
leader, which kept a bare majority and began a generation every 2 s, each without one more node that could not reach the
rest. That seed, 88000102, now recovers in 11 s. It has not been seen on real processes.

**The test** is `known_bug_on_the_grid_recovery_from_a_lossy_minority_of_nearly_half_can_take_over_30_s`, a story that
sets such a fault up directly. Seven of 16 nodes, the leader among them, lose a third of their packets, and four of the
nine sound ones do not hear them at all. It matters which nodes those are, so the test tries one choice after another.
This is how long it was until the sound nodes had announced an epoch, for 200 choices:

| | Median | Longest | Over 30 s |
|---|--:|--:|--:|
| As in the test | 9 s | 51 s | 4 |
| Without the grid | 8 s | 14 s | 0 |
| On the grid, with the same loss and no link cut | 9 s | 22 s | 0 |

**The cause** has not been settled. In the two longest runs the first leader stepped down within 5 s, but a lossy node
won the next election, and led for 25 s or more, during most of which at least three sound nodes knew of no leader. Once
a sound node led, the epoch was announced within 3 s. So the story has the seed's lossy leader that sound nodes do not
hear, but not its generation every 2 s, and the two may differ in their cause. No fix has been tried.
