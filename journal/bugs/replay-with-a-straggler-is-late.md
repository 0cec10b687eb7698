# A replay with a straggler is late

**Open.** It was the one failure in 10,000 fresh seeds from 1210000, at 29f04fc8. Of those, 5,100 were plain, 100 had
`--overload`, and 400 were in each of twelve other modes.

**How it shows.** In `--straggler --seed 1216987`, one of three nodes is destroyed, and the very slow node is needed for
a majority. The replay starts 8 s after the faults end, and is still going 22 s later. No answer is wrong.

**The cause.** The other two nodes had computed 21 unsaved epochs quickly, and more had closed during the faults. With
the straggler each of the 21 took 0.85 s. The bound on the replay goes by what the epochs took before.

**Tried,** in [a patch](../../experiments/a-slow-pair-runs-on-one-node.patch). If the majority is two nodes whose round
trips take over 50 ms, and the state fits on one, the leader takes all workers. The other still votes and stores. The
seed's replay then takes under a second, and 100 fresh seeds of `--straggler --machines 3` pass. So do as many of
`--overload --machines 3 --lose-minority` as pass without it, which is 99 of 100.

We did not take it. It helps only clusters of three. Two nodes that are merely far apart or busy would lose half of
their cores, and nothing in it stops the workers from moving back and forth. A rule for any size needs the time that a
step spends waiting for each member, which nodes do not measure.

**The test** is `known_bug_a_majority_that_needs_a_very_slow_node_replays_for_too_long`.
