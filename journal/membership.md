# Changing the nodes without a moment's weakness

**Durability and recovery.** Copy every blob for a new set of nodes before that set has any say.

Every blob gets a second copy for the new set of nodes before that set has any say, and the old copy stays until it has
all of it.

## The problem

Raft knows how to change its voters. Our payloads are the hard part: they are coded so that any majority of *these*
nodes can read them. Grow from 8 to 16, and a majority may be the eight new nodes and one old one. Shrink from 128 to
65, and a majority is 33, where a checkpoint needs 57 fragments.

## Options

We weighed these on paper, and built the last.

| Idea | Why not |
|---|---|
| Write new data for both sets, and wait for a checkpoint to trim the old | No copying at all. But it never ends if no epoch closes, if a batch is pinned ahead, or if the checkpoint does not fit. |
| Replace each blob with one copy that suits both sets | That copy needs the smaller `k` of the two. When removing the dead from a bare majority it is 1 or 2, so every survivor would need room for half of everything, in just the case that is short of disk. |
| **Keep the old copy, and make another for the new set alone** | Needs room for two copies for a while. |

Batches keep the id that they were written under, and the state maps it to the copy in use. Nothing above the ledger
notices, which matters because that id decides which node feeds the batch.

## The stages

*Preparing*: new nodes follow the log, and each node of the new set copies its share of the blobs. New input is written
for both sets if it can be, and otherwise joins the list to copy, so a new node that never starts delays nobody.
*Joint*: one commit that needs both majorities. *Leaving*: the copies switch, and workers move off the old nodes as they
would for any optional change. Then those are dismissed.

The stages are ordinary commands, and Raft is told the outcome. Things that we had to think twice about:

- **The old nodes must outlive the hand-over.** A node that has the entry but has not heard that it committed still
  needs their votes. So a leaving node is dismissed only by a later commit of the new set, and any node that is asked
  for a vote replies with its commit index.
- **A node that slept through a change** would call the roll of a cluster that no longer exists. Answers carry the
  membership, and it adopts the newest.
- **Old nodes do not know the new ones' addresses.** The higher id dials, so they need not.

## Founders that forget

All that this section chose has since been replaced by [the command `form`](forming.md).

A cluster forms when all its configured nodes are up with empty folders. In a cluster that has grown, that can be a
minority: one of three, or three of seven. Wiped, given their first configuration and cut off, they formed a second
cluster, which acknowledged and announced on its own. We tried every growth from 1-4 nodes to at most 10, wiping no more
disks than we promise to survive, and 21 of those 30 forked.

Such a node has exactly what it had on its first day, and hears exactly the same. So no rule on that node can be right
both times.

| Idea | Verdict |
|---|---|
| Never form if the configuration lists later nodes | Our first answer, and we keep it. But it rests on the operator copying a file, and on no image holding the old one. |
| Listen for half a second before forming | Our second, which made a failing seed pass. It does nothing for a node that is cut off. Taken out. |
| A permit that `init` writes and the first start uses up, or a mark beside the configuration | A machine that is rebuilt from its first image gets the permit back and loses the mark. It also needs a writable configuration folder. |
| Form only on an operator's command | Sound, but every cluster would pay with an extra step, and starting the nodes is documented to be enough. |
| **Refuse the growth, until a founder has left** | Chosen. It needs nothing from a node that has forgotten everything. |

With all its founders, a cluster may have twice their number: then losing them all is losing half, which it never
promised to survive. A pair does promise to survive either disk, so one node cannot grow at all. Forming takes every
founder, so once one is removed, no loss of members' disks can form anything, and the limit goes.
`add-node --replacing 0` does both in one change, with no restart. The rule is applied with the log, not only when a
change is asked for, since two changes that are each allowed could pass the limit together.

What is left is not a fault of a member: someone who starts *removed* founders again, empty and with their first
configuration, has given the very commands that make a new cluster, and gets one, with another id. The price is one more
flag, and one machine's data copied, once in a cluster's life. The simulator showed how near that lies. In 2 of 1,000
seeds with one founder, the retired node had not heard of its removal when its log was damaged, and it refused to start;
wiped, it would have formed a cluster. So the commands and the runbook say to delete the service before the folder, and
the simulated operator does.

With the refusal taken out, the simulator fails 14, 4 and 1 of 40 seeds with one, two and three founders. With it, 1,000
seeds of each pass. Real processes still grow from 8 to 16 and back under load with no flag, whichever eight leave: 40
of 40 epochs were right both times.

### Narrowing what is left

We had turned down two ideas because neither is a proof. But they fail in different cases, and a removed node's service
that nobody deleted is an everyday mistake. So we now have both, beside the refusal.

| Defence | Fails when |
|---|---|
| A note beside the configuration, left when a node is first added. Any one founder's is enough. | The folder is read-only, or rebuilt. |
| Node 0 listens for a second, and never forms if a node that it does not list connects | The founders are cut off. |
| A cluster that such a node reaches later stops, and will not start again | Input was acknowledged meanwhile. |

The second needed almost nothing new: the higher id of each pair dials, for ever, so the running cluster was already
knocking at the removed founder's door, and only had nothing to say. The note is left on growth and not on forming, so
wiping every disk of a cluster that never grew still gives a new one. Only a visitor that has a leader can stop a
cluster, or one forgotten node of an old cluster could stop its successor. Every new cluster now takes up to a second
longer to form.

The case in which all three fail cannot be closed from inside, by the argument above. That is also why a cluster of one
still grows only by retiring its founder: otherwise one rebuilt machine and one partition, which three nodes promise to
survive, would be enough.

## Room to remove the dead

At a bare majority a large checkpoint does not fit, nothing is trimmed, and the disks fill. Our advice was to remove the
dead. A story with 9 nodes of 16 and disks of 10 MiB showed that the advice failed just when it was needed: by the time
input was refused, there was no room for the second copy that a removal makes, and the change stalled.

Deleting each old copy as its new one is made would need no room, but the old set could then no longer read it. So while
no checkpoint fits, and removing the dead would code data more finely, the leader refuses input early, with room for
that copy and an eighth more. It also raises a warning from the moment that no checkpoint fits. The story now removes
the seven, and takes input again. We have not run this at the full load. Our first rule wanted that room on nearly every
survivor, and seed 610 of the simulator showed three full disks of eleven shutting the door for good. Room on any
majority is now enough.

## Tests

Stories grow and shrink between 1 and 16 nodes, and then keep only the worst majority. The ledger's fault test also runs
with an operator who adds and removes nodes at random, and may stop the run at any stage. With real processes and TLS, a
test replaces all three nodes under load, one of them dead, and checks every epoch.

1,800 seeds of that fault test finished 9,589 changes, and found nothing. With the copying taken out, 27 of 30 seeds
fail.

We also grew 8 processes to 16 and shrank them back, once, on one 32-core machine that was busy with other work, under
`bench --scale 0.005 --epochs 70 --seed 41`. The changes took 2.1 and 4.6 s. All 70 epochs were right; the median was 30
ms, the worst while growing 531 ms, and the worst while shrinking 2.2 s. That is a small state and no real network: with
a large one, the pause is the time to load a checkpoint. A leader that is leaving simply resigns, which costs an
election that a hand-over could save.

## The rules in full

### Old disks after a change of nodes

A disk from before the cluster grew remembers a smaller cluster, and a minority of today's nodes can be a majority of
that one. So a cluster grows only if one restored machine, with the members that are down, is no majority of its present
nodes. A member counts as down a few seconds after it fails. One that fails just before a growth or during it is a
second failed machine, which the [assumption](../docs/concepts.md) covers. A cluster of one
[grows into a new cluster](../docs/operating.md#growing-a-cluster-of-one-node) instead. For several restored machines,
and for clusters that an earlier release grew from one node, there are three guards:

- A folder that is restored by copying [has no vote](../crates/ledger/README.md#with-a-copied-folder) until a majority
  has brought it up to date.
- `add-node` and `remove-node` end by writing `committed` into `cluster.toml`: the place of a log entry that is later
  than the change. A node that has this file elects no log which lacks that entry, its own included. Every majority of
  sound disks has the entry, so this delays no recovery.
- Clients [hand back](../docs/api.md#stay-with-one-cluster) the latest version of the membership that they have heard
  of, and a node that is behind it does not serve them.

Machines that get past all three [may carry on by themselves](../crates/ledger/README.md#what-cannot-be-detected), but
the others do not follow them. Each message says how far its sender has applied the log. A node believes nothing from a
sender that has gone past any step of a change of nodes without applying it, and has that sender quarantine its log.

A node may meet such a sender when it knows that the step has committed, but has yet to apply it. It then
[cuts itself off](../crates/ledger/src/contested_change.rs) for up to 5 s, and listens only for a peer that has applied
the step. If there is one, it ignores the sender, which is about to be quarantined. If not, it hears the sender out.

To put *all* the disks back to before a change, stop the nodes that were added since, put back the `cluster.toml` of
that time too, and restart the clients.

### Whom a node believes

A connection proves only an id. So every message carries its sender's *credentials*: its cluster's id, and how far it
has applied the log. [`membership/standing.rs`](../crates/ledger/src/membership/standing.rs) judges each one as it
comes.

| The sender | What becomes of its message |
|---|---|
| A current member | It is believed. Outside the ledger, not if its log's hash differs from the receiver's at the same place. |
| In this cluster, with an id that the receiver has yet to see added | Only the ledger believes it, since it may be the leader. |
| In another cluster, or in none | Only probes and their replies pass. |
| It has gone on without a change of nodes | It is told to quarantine its log. |
| Its id has been removed, whatever it claims | It is told to stop. Its hellos and its bundles are ignored. |

A removed node may have missed the end of its removal. So one that hears no leader, and cannot stand for election, pings
the others in turn until it is told. All that it knows may have been removed too, so the leader also pings one removed
node each second, in turn, and tells any that answers.

A relay passes on only what it has had from the sender itself. A bundle keeps each sender's credentials, and the ledger
believes a relay only if that knows of the latest change of nodes. The job's packets do not pass through the ledger, so
each ends with a random number that its sender drew when it started, and that must be the one which the log records for
that member of the generation.
