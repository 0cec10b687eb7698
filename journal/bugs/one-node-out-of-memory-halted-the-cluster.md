# One node with too little memory halted the whole cluster

**Fixed** before any release had it.

**Found by** a test of [the memory guard](../the-memory-guard.md)'s first form, which had caused it, and by an
independent test of that change.

**How it showed.** One node of three was restarted with 256 MiB, where its share needed more. The job halted, though the
other two had room. The node also reached 268 MiB.

**Cause.** Any lack of memory counted as the job's failure, and the next generation had the same node. And a chunk could
begin to load just under the ceiling.

**Fix.** The leader first does without the node. A restore takes room for each chunk.

**Tests.** `a_node_that_runs_out_of_memory_is_done_without_and_the_job_halts_only_if_the_others_do_too`, and
[a script](../../reproductions/fixed/one_node_with_too_little_memory_halts_the_cluster.py).
