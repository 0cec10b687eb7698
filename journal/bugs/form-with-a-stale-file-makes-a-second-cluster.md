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

**A permit.** A rebuilt machine with only `cluster.toml`, a backup of the operator's folder, and that folder itself if
nodes were added from elsewhere, all still formed a second cluster. So `init` now leaves `form.permit`, which names its
own inode and birth time, and without which `form` and `up` form nothing. It is used up before node 0 is asked, but for
that node's same empty folder, so a command that was killed can be run again. Otherwise it takes `form --force`. The
tests are `neither_the_folder_that_formed_a_cluster_nor_an_earlier_copy_of_it_forms_another`, and one in `permit.rs`.

**The cost.** The files `grown` and `form.permit` beside `cluster.toml`, and a field in `GET /v1/formation`. It takes
`--force` to form again after the loss of every disk, and to form from a copy of the folder, as in Kubernetes. A cluster
that was formed on purpose from an old file is stopped if a majority of the old one returns: use `init` for a new one.

**What is left.** Say that every initial node is empty and has the old file, no later node can be reached, and
`add-node` left no note in the folder. A second cluster then forms in these cases:

1. The operator says `--force`.
2. The permit has never been used: the first cluster was formed from a copy, or the operator's whole file system has
   been put back to before that. (Or to before `form` had finished, along with node 0's first empty folder.)
3. The addresses in the file have been edited, since a permit is used up for one list of them.

In the first two, assume that a node learns only from its disk and its messages, and that a new cluster must form, as
must one whose every disk is gone once the operator says so. All that `form` and the nodes can see is then bit for bit
what they see on such a day, so they must form one now. The third is a choice. We tried a permit that is used up
whatever the addresses, which is a few lines and closes that case. But the fault test for a survivor of an old cluster
gives up every disk, replaces a machine in the file, runs plain `form`, and requires the new cluster to carry on. It
could no longer do so, and we undid the change. `form` sees the same in both, so only one can be had. If that test were
given `--force`, the change would be worth making.

What the second cluster acknowledges until they meet is only in its quarantined copies, though a client that has heard
the first one's id is refused. `known_bug_a_second_cluster_acknowledges_batches_until_the_first_reaches_it` shows it.

**What lost.** A permit that any copy can use, since a folder is most often backed up just after `init`. Giving way to
any majority of another cluster, since two clusters could then stop each other.
