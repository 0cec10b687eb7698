# A lossy node that is being removed keeps its workers

**Fixed.**

**How it showed.** With `--resize --resume --lossy`, seeds 9100542 and 9400175 of the simulator took 28.5 and 25 s to
recover, where most take a few. In both, the job went on running on a node that lost packets and was being removed.

**Cause.** Only links between voters were judged, and a node that is being removed has no vote. Its workers were to move
anyway, but that waits for a checkpoint, which had to cross the same links.

**Fix.** Every node's links are judged, though only voters say what is usual. A member that is being removed ends its
generation if it has a poor link to another, as it did for a broken one. Seed 9400175 then took 5 s.

**Test.** `a_lossy_node_that_is_being_removed_loses_its_workers_like_any_other`.

**Cost.** The move then replays from the last checkpoint, as after any failure.
