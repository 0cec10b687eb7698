# A new cluster put the top and all the middles on one machine

**Fixed.** The middles were in no release.

**How it showed.** In the guard on 128 slow machines, one increment took 32 epochs. The other members had finished after
five. There the top and each middle have 330 to 430 MB of state and a shard about 29 MB, and one member had all seven.

**Cause.** A replica's first generation counts as urgent. From 24 members up, an urgent change deals lost workers in
runs, since those that were saved together share blobs. Workers that nobody had ever held were dealt so too, in order of
their numbers.

**Fix.** They are dealt in rounds, as in a smaller replica.

**A wrong guess.** We suspected that chunks, items or the middles' pages were too coarse for the simulator's weight.
With finer ones, the first saves took as many epochs.

**Test.** `the_first_workers_of_a_new_cluster_have_a_member_each`

**What it gains,** in one run of that guard each:

| | Before | After |
|---|--:|--:|
| Saves | 2 | 7 |
| Age of the checkpoint at most, epochs | 32 | 9 |
| Median / worst epoch, ms | 165 / 179 | 146 / 172 |
| Worst epoch after the loss of a member, ms | 958 | 258 |
