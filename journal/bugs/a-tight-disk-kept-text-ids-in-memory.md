# On a tight disk, a restore kept all text ids in memory

**Fixed.**

**Found by** two independent tests, of the limits of memory and of the fraud job.

**How it showed.** With under 1 GiB of its disk free, a node with long ids was killed at every start. In a cluster of
three, one crash had such a survivor killed at every restore, and nothing was announced.

**Cause.** The unnamed file ends with the process, and a new one never grew beyond leaving 1 GiB free. The forecast
measures the process, and so left out all that was in the file.

**Fix.** That slack now gives way before memory does. While memory is nearly full, the file may have all but the room
that is kept for a checkpoint. While the process is over its limit, it may have that too. A restore that outruns the
file is [held](../the-memory-guard.md). The forecast adds the cold state that the node would have after the worst
failure, less what its disk has room for.

**What is left.** A spare has no cold state to go by, so nothing checks its disk before it is given workers. If they do
not fit, its replica fails, and no node is killed.

**Tests.** `a_tight_disk_takes_the_pieces_that_memory_has_no_room_for`,
`cold_state_counts_as_memory_where_the_disk_would_have_no_room_for_it`, and scripts with
[one node](../../reproductions/fixed/a_restart_on_a_tight_disk_kills_the_node_for_memory_at_every_replay.py) and with
[three](../../reproductions/fixed/a_node_with_a_tight_disk_restores_its_text_ids_past_its_memory.py).
