# `form` with a stale file made a second cluster, which acknowledged input

**Fixed.**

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
that node's same empty folder, so a command that was killed can be run again. Otherwise it took `form --force`. The
tests are `neither_the_folder_that_formed_a_cluster_nor_an_earlier_copy_of_it_forms_another`, and one in `permit.rs`.

**One cluster for each `init`.** Three ways to a second cluster were still open: `--force`; an edited address, since the
permit was spent for one list of them; and a first cluster formed from a copy, which left the permit unspent. We had
kept them so that one `init` could form again after the loss of every disk. That convenience is gone, with `--force` and
the note that `add-node` left. The permit is now spent on one empty folder of node 0, whatever the addresses.

To form elsewhere, `ticket` spends the permit on that folder's id, and prints a hash that any copy may show to node 0.
Looking for siblings found four more ways, all closed:

- `POST /v1/formation` by hand needed no permit. Node 0 now checks the ticket.
- A ticket could be used again on an image of node 0's first, empty folder. A copy of an empty folder now gets a new id.
- `salvage` into an early copy of the folder made a cluster with the first one's credentials. It now spends the permit.
- Two commands that had both read an unspent permit could spend it on two folders. The first line appended now wins.

`a_ticket_lets_a_copy_form_the_cluster_once_…` and `…_form_no_second_cluster_whatever_their_addresses` test these.

**The cost.** Forming from a copy takes a round trip to the original. Starting again takes `init`, and so new
credentials.

**What is left** is a restore without a trace, of the permit or of node 0's empty folder, which the promises assume
away. `known_bug_a_second_cluster_acknowledges_batches_until_the_first_reaches_it` shows what follows.

**What lost.** A ticket that `init` writes, with no round trip: whatever a read-only copy can show on the first day, it
can show again. One that expires: it would rest on clocks, and be open to reuse until then. A permit that any copy can
use, since a folder is most often backed up just after `init`. Giving way to any majority of another cluster, since two
clusters could then stop each other.

**A hole that a check from outside found.** Copying a backup of the folder over it put the unspent bytes back into the
permit's own inode. The uses are now repeated in `form.uses`, which such a backup lacks and so leaves alone.
