# `status` returned before a new cluster was ready

**Fixed.**

The README says that `status` waits until the nodes are ready. In an independent test it returned with all three "not
ready", as being on trial.

**Cause.** It waited only for one node to serve. A new cluster does that before its log has named its format, and
perhaps before every node has joined.

**Fix.** While no epoch has closed, it asks again until every node is up and ready, for up to 15 s.

**Cost.** If such a cluster has a node down, `status` takes those 15 s to show it. `status --json` does not wait.

**Test.** `status_asks_a_new_cluster_again_until_its_nodes_are_ready`.
