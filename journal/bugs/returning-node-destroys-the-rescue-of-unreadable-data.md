# A returning node destroyed the last copy of unreadable data

**Fixed.**

**How it showed.** With one node of three down, the other two lost their fragments. Their workers still held the data,
and would have saved it at the next close. But the runbook says to start every node that is down, and once that one was
back the data was gone for good.

**The cause.** To give the returning node its share of workers, the leader ended the running generation. Its successor
could never read its input.

**The fix.** While any blob is listed as unreadable, the planner ends only a generation that cannot go on. It does not
rebalance, relieve a straggler, cut a checkpoint earlier to make room, or stop a sound replica to make way for another.
A broken replica that waits for a sound one's nodes is stopped, so that it holds up no checkpoint.

Listing takes seconds after a node has noticed its damage, and a change that fell due in those still ended the
generation. So heartbeats now say who has damaged fragments, or has yet to read back doubted ones, and the planner waits
in the same way until a majority has none. That raised the wire format. Test:
`nor_does_one_that_is_due_its_workers_before_the_loss_is_listed`.

**The tests.** `a_returning_node_does_not_end_the_generation_that_holds_the_last_copy` in the cluster's stories, and
`while_data_is_unreadable_only_a_generation_that_cannot_go_on_is_ended` for the planner.

**The cost.** Until the data is readable or replaced, a returning node is idle and a straggler keeps its workers. A loss
that nobody has noticed yet protects nothing. `change-job` and `upgrade`, which end every generation, are refused
meanwhile.
