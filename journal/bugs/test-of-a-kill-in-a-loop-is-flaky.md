# The test of a kill inside a loop could miss its case, or pass without it

**Fixed.**

**How it showed.** `a_node_killed_in_the_middle_of_the_loop_changes_no_answer` failed once on a busy machine, with "no
kill landed inside a loop with two epochs to spare". No answer was wrong.

**Cause.** The test was wrong. It polled until it saw the loop turning, killed node 1, and counted that kill if the
epoch was still unannounced 300 ms later. Otherwise it tried again in the next epoch. But after one miss node 1 had no
workers, and each further kill kept it from getting any. From then on a kill counted only if the other two nodes
happened to be slow. So the test either ran out of epochs, or passed by killing an idle node.

On four busy cores, the first kill missed in 2 runs of 42, and all 42 passed. With that miss forced, up to seven more
kills hit a node with no workers before one was counted, and more of them the quieter the cores were. We did not see all
19 epochs used up again, so that this was the failure's cause is an inference. Syncs of 20 to 100 ms caused no miss in 6
runs.

**Fix.** The nodes now run the same dataflow with a trap (`examples/trap.rs`): in the chosen epoch, node 1 keeps what
reaches a feedback edge from the fifth iteration on. So the loop cannot end while that node lives. The kill comes once
the trap has caught something, and a status shows both the loop turning and workers on node 1. The inputs and the checks
of the answers are unchanged. On the same busy cores, `hops` and `cycles` each passed 30 runs of 30, all with the kill
in epoch 1.

**Cost.** The hidden `Scope::trap_loops`, which is one branch for each batch that enters, leaves or goes round a loop,
and a second program in each example.
