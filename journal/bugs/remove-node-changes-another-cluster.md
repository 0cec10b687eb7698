# `remove-node` removed a node of another cluster on the same ports

**Fixed.**

**How it showed.** Clusters without TLS all start at port 7400. Given the folder of one that was stopped, the command
removed a node from the one that was running, and marked it removed in the wrong file.

**Cause.** No command compared the name in `cluster.toml` with the node's.

**Fix.** `form`, `up`, `add-node`, `remove-node`, `change-job`, `upgrade` and `resume` send it with every request, in
`Tidewater-Name`, and a node with another gives `409`. Asking first would have left a gap, since each request may go to
another address.

**Test.** `a_command_changes_no_other_cluster_than_its_folders`.

**Cost.** One header. Two clusters that were given the same `--name` are still not told apart.
