# The guard on 128 slow machines failed by 4 ms

**Fixed,** by making the cluster quicker. The test's bounds, seed and workload are unchanged.

`machines_as_slow_as_128_real_ones_are_on_time_through_several_saves_and_the_loss_of_a_member` bounds the median at
220 ms and the worst epoch before the loss at 300 ms. Its worst epoch took 303.9 ms. The bounds on the loss itself
hold: one new generation, and 460 ms against 520.

| Seed | Release 63785029: median, mean, worst | With the first new inputs | With all the fixes for wrong answers |
|--:|--:|--:|--:|
| 0, the test's | 209, 218, 263 | 237, 223, 277 | 217, 222, 304 |
| 1 | 236, 230, 299 | 253, 232, 306 | 251, 234, 303 |
| 2 | 204, 221, 299 | 204, 220, 285 | 204, 218, 301 |

About half of the epochs take 195 ms, and the others about 250, so the median lies at the edge between the two, and
the release itself fails that bound with seed 1. But the release's worst epoch is within 300 ms with all three seeds,
and the fixes put it over with all three.

The cause was not bisected. The suspect was the operators of `keyed_links` and `pair_changes`, which every worker
has even when the inputs are unused. The guards on 16 machines show no slowdown.

**Tried and undone.** A bound of 228 ms on the mean, in place of the median's. A second reader found it less strict.

**The cure.** Each row adds to the one before, and has the test's seed.

| Change | Median, mean, worst | Worst after the loss |
|---|--:|--:|
| [A lean chain](../lean-chain.md) | 207, 217, 293 | 357 |
| [Announcing at the commit](../announcing-at-the-commit.md) | 187, 191, 264 | 440 |
| No added rounds, fewer operators, and gathered packets | 193, 200, 257 | 450 |
