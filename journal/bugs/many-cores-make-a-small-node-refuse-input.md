# Many cores make a small node refuse input that fits

**Fixed.**

**How it showed,** in a check from outside, with the script of
[a producer that runs ahead](later-epochs-starve-the-open-one.md). Three nodes of 1 GiB refused its last few epochs
for good, as short of memory, while each used about 400 MiB. That was in 6 runs of 8 where the nodes saw 32 cores, and
in none of 12 where they saw 16. Nothing was lost.

**Cause.** mimalloc keeps pages for each thread, and only that thread can free them. A node that was short of memory
gave back only what no thread owned. We stopped a node of 294 MiB in a debugger, and had each of its threads collect. It
fell to 177: 64 MiB came from the 11 threads that run workers, 23 from the network's, and 11 from the background's. The
forecast took all that for state, and multiplied it for failures and for the close.

**The refusal lasted** because a thread collects by itself only as it allocates, and with input refused none did. The
work that would have freed the memory was waiting for the input that its lack kept out.

**Fix.** While input is refused for want of memory, every thread of the pools gives back what it holds, as a
[chore](../../crates/pool/src/chore.rs) when it has nothing else to do. The network's threads do so when they next go to
sleep. The control thread and the disk's writers, which held 4 MiB between them, do not.

**Test.**
[`many_cores_make_a_small_node_refuse_input.py`](../../reproductions/fixed/many_cores_make_a_small_node_refuse_input.py),
which needs 32 cores, and on any machine `threads_that_have_no_work_each_do_a_chore` and
`threads_that_have_no_task_each_do_a_chore`. That script and the first one each held five times in a row on 32 cores. A
lone node of 1 GiB with 32 workers took 800,000 pairs in an epoch, where it took 200,000, and peaked at 535 MiB.

**Cost.** An idle thread wakes once a second. After a shortage, threads must fault their pages in again.

**Through a node without workers** the refusal still lasted. Such a node refuses by the room of the others, who never
heard of it. Three nodes of 1 GiB with two workers took 2.7 million pairs that way, and 4 million once the client turned
to another. So in a cluster with such a node, all give back while the least room is under the largest batch, of 32 MiB.
They then took 4.4 million. That needs no new message. Its cost is that there, nodes of under about 2 GiB do so all the
time. Under a steady load, those three nodes used 14 to 19% more processor time than with no giving back, and the median
epoch took 18.9 ms where it had taken 15.6 to 16.8 (two runs each, on four cores). A flag in the heartbeats of the node
that refuses would spare that. We have not added one, since nothing but the giving back depends on it: no input is
refused for it. The test is `nodes_know_that_they_lack_memory_though_only_one_without_workers_refuses_input`.

**Not chosen.** To let the budget bound the number of threads would leave cores idle, and the memory of the others
would still be kept for good.
