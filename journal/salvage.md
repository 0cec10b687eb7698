# Salvage

**Durability and recovery.** When most disks are lost, say so, and make a new cluster offline from what can be decoded.

When the sound disks are no majority, every node says so, and `salvage` makes the disks of a new cluster, offline, from
what can be decoded.

## The problem

With two of three disks wiped, all three nodes were up and connected, and each said that it "cannot reach a majority".
That sent the operator to look at the network. The third disk held a whole copy of everything, and the runbook's advice
was to load a new cluster from the source.

## Saying so

Only a node with a lost disk knows that it has one. A starting node learns that of its peers from their answers, but the
survivor had not restarted, and asked nobody. We could have had every node without a leader poll the rest, which adds
traffic to every long election. Instead, a node with a lost disk and no leader tells the others every 2 s, and they
believe it for 8 s. Nothing but the message depends on that. With three of five real nodes wiped, the survivors said so
within about 3 s. Machines that are gone, and not merely empty, still read as "no majority": nobody can tell those from
machines that are down.

## Making a new cluster

The options were argued, not measured.

| Option | Verdict |
|---|---|
| Force the survivors into a smaller membership, in place | The usual way with Raft. But the new cluster would trim and sweep the only copy, a mistake could not be undone, and old clients would see the same id. |
| Have the running survivors serve their fragments to new nodes | No copying by hand. But it needs a protocol between two clusters, which nodes otherwise refuse, and it would be used once in years. |
| Export the batches as a workload | Most of the data is in the checkpoint, which is not rows. |
| Write one folder, and let the operator grow the cluster from there | The state would have to fit in one machine's memory first. |
| **Read the old folders, and write every new node's folder** | Chosen. Nodes need nothing new, since they start from an ordinary snapshot. It can be tried again, and the new cluster can have any size. The price is that all the data passes through one machine. |

Three smaller choices:

- **The whole of the best log is applied,** even entries that it never saw commit. A follower hears of a commit after
  the client does, so stopping at the known commit would drop acknowledged batches, as one story shows. Such entries may
  also never have committed, so the report vouches only for epochs up to the known commit.
- **Readable batches after an unreadable one are kept.** Cutting the history at the first hole would keep every digest
  true, but throw away data to do it. The missing ones' ids are freed and all others remembered, so the cure for
  everything is the same: send recent batches again.
- **An unreadable checkpoint stops the command.** A cluster that lacks nearly all its state should not come up looking
  healthy. `--without-checkpoint` keeps the later batches alone.

Two things nearly went wrong, and reading caught both. A node's way of opening a folder *writes* to it: it recovers the
log in place and deletes unused segments. So a salvage reads a copy of the log, and the test compares every byte of the
old folder afterwards. And the first node to start draws the secret by which keys are placed on workers, which would
have put every key of the checkpoint on the wrong one.

## What it can and cannot do

On five real nodes with a checkpoint of 99 MB, we wiped three. From one survivor, nothing could be decoded. From both,
the salvage took 1.3 s, and three new nodes announced the last epoch with its old digest. That is one run, on one
machine.

Erasure coding is what makes large clusters affordable, and it is why this is a last resort. A checkpoint needs 57
fragments of 128, and a minority is at most 64. Of 16 it needs 8, so only the loss of exactly half is survived. A full
copy on each node, as in a cluster of three, is the exception. What large clusters need is backups.
