# A replay with a straggler is late

**Open.** It was the one failure in 10,000 fresh seeds from 1210000, at 29f04fc8. Of those, 5,100 were plain, 100 had
`--overload`, and 400 were in each of twelve other modes.

**How it shows.** In `--straggler --seed 1216987`, one of three nodes is destroyed, and the very slow node is needed for
a majority. The replay starts 8 s after the faults end, and is still going 22 s later. No answer is wrong.

**The cause.** The other two nodes had computed 21 unsaved epochs quickly, and more had closed during the faults. With
the straggler each of the 21 took 0.85 s. The bound on the replay goes by what the epochs took before.

**The test** is `known_bug_a_majority_that_needs_a_very_slow_node_replays_for_too_long`.
