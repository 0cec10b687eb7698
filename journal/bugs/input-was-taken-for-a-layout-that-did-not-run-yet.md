# After `set-replicas` or `add-node`, input was taken for a layout that did not run yet

**Fixed.**

**Found by** an independent test of resizing.

**How it showed.** A full cluster was given room as the runbook says, while a producer kept trying. Nodes that still had
their old workers were killed for memory.

**Cause.** The forecast went by the new number of nodes and replicas at once. Workers move later, one replica at a time.

**Fix.** It goes by the smallest replica that runs, if that is smaller still.

**Test.** `fewer_replicas_make_room_for_input_only_once_the_workers_have_moved`.
