# `form` with a stale file made a second cluster, which acknowledged input

**Partly fixed.**

**How it showed.** A cluster of one grew to three. Node 0 was rebuilt with its first `cluster.toml`, and `form` was run
while the others were paused. It stayed a cluster of its own for good, at an address that the first one's clients used.

**The cause.** When forming became a command, the guards against a second cluster were removed with their tests.

**The fix.** `form` refuses if any node's file lists more nodes than its own, or if a note that `add-node` leaves in the
folder does. An empty node that a formed one connects to now probes it, and so joins it or learns of its removal. A
second cluster that forms anyway quarantines its logs once a majority of the first has replied, with ids that the second
has never given out. That rule is one-sided, so the first never gives way, and a minority that survives of a cluster
which was given up stops nothing.

**The tests.** The ledger's `second_clusters.rs`, which restores those that were dropped, and two stories in
`operations/forming.rs`, on real processes.

**A second reading** found that the rule could quarantine a sound cluster with the old one's name: a salvaged one, when
the nodes that had been given up came back, and any, when the old one replied from lost disks. A salvaged cluster now
records that it is one, and never gives way, and only sound disks count. Old nodes with ids that the new cluster lacks
could also stop one of its nodes as it started, and no longer count. Each has a test in `second_clusters.rs`. The record
of a formation gained a byte, so the ledger's format and the wire format changed.

**The cost.** A file `grown` beside `cluster.toml`, and a field in `GET /v1/formation`. A cluster that was formed on
purpose from an old file is stopped if a majority of the old one returns: use `init` for a new cluster.

**What is left.** If the operator's folder and every initial node are as on the first day, and no later node can be
reached, then all that `form` can see is bit for bit what it saw then. It had to form a cluster then, so it must now.
What the second acknowledges until they meet is only in its quarantined copies, though a client that has heard the
first one's id is refused. `known_bug_a_second_cluster_acknowledges_batches_until_the_first_reaches_it` shows it.

**What is left to try.** That argument needs the operator's whole folder, and a rebuilt machine usually has only
`cluster.toml`. `init` could leave a token that `form` uses up, with a flag for forming again without one.

**What lost.** Refusing whenever the folder's cluster has formed before, since forming again after the loss of every
disk is a step of the runbook. Giving way to any majority of another cluster, since two clusters could then stop each
other.
