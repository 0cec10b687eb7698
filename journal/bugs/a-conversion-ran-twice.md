# A conversion ran twice if a node came late to an upgrade

**Fixed.**

**How it showed.** In [an independent test](../outside-check-of-ghosts.md), two nodes of three converted the old
checkpoint and passed the trial. The leader then gave workers to the third, and all was done again. That doubled the
outage.

**Cause.** A move that can wait is made at once if its replay is short. The estimate of that replay counted only the
epochs since the checkpoint, and an upgrade leaves few.

**Fix.** A checkpoint that another build saved now counts as a load of its own size. So the move waits for the new
build's first checkpoint, as it would after any long replay. The rules that relieve a slow node use the same estimate.

**Cost.** The leader cannot tell whether a job converts, so the late node waits after any change of build. With manual
epochs that lasts until the next close. A state of under 10 MB a node still moves at once.

**Test.** `a_node_that_comes_late_to_an_upgrade_gets_workers_only_once_the_new_build_has_saved`.
