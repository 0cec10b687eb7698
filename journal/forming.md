# Forming only on command

**Durability and recovery.** Form a cluster only on command. Lifting the limit on growth then uncovered two forks that
it had hidden.

An empty node only ever joins. A cluster comes to be when an operator runs `form`, and the decision is one write on
node 0.

## The problem

A cluster used to form when all its nodes were up with empty folders. But a node cannot tell its first day from the day
after it lost its disk. [We had patched that](membership.md#founders-that-forget) with a limit on growth,
`add-node --replacing`, a note beside the configuration, a second of listening, and a hunt for second clusters, and
still had to list a case that got past them all. The simplest case was not even on the list: wipe every disk, and a
supervisor brought up a new, empty cluster that took input. The test that we began with did that to `up`, and its batch
was acknowledged.

We had weighed a command before, and turned it down because "every cluster would pay with an extra step". We then spent
over 200 lines, and a rule that operators had to learn, on saving that step.

## Who decides

These were argued, not measured.

| Option | Verdict |
|---|---|
| The command draws the id, and tells every node | Two commands at once can split the nodes between two ids, so it needs agreement or a lock. A crash leaves some nodes told, and the next run must find the id again. |
| The command only gives node 0 permission, and that node polls the rest as before | Node 0 would go by its own `cluster.toml`, which is just the file that may be stale. It also keeps the polling code. |
| **The command reads every node's folder id, and hands the list to node 0** | Chosen. It goes by the operator's `cluster.toml`, remembers nothing, and can name the node that it is waiting for. It must reach every node's HTTP port. |

The list makes a late request harmless. Node 0 refuses it unless its own folder is the one named, and a node whose
folder is not named counts as a lost disk, which cannot vote. `up` needs one more thing, since it runs `form` unasked:
the file `DIR/formed`. An operator who has emptied every folder on purpose gets a new cluster from
[another `init`](bugs/form-with-a-stale-file-makes-a-second-cluster.md).

## What could then go

The five guards went at once. A sixth piece followed. Empty nodes used to call out all the time, so a large cluster
needed its own rules for relaying while most relays had not started. Now an empty node says nothing until a cluster
writes to it, and by the time that node 0 does, `form` has seen every node up. We measured the busiest machine of a
simulated start, one run each:

| Machines | Talked to, with those rules | Without | Control messages, with | Without |
|--:|--:|--:|--:|--:|
| 250 | 59 | 61 | 8,301 | 8,072 |
| 500 | 81 | 98 | 10,189 | 10,993 |

We expected no change, and did not find out why 500 machines talk to a fifth more. We did not run 1,000. In return, a
cluster that waits a long time to form costs nothing. Five real nodes formed in 0.3 s, once, where listening alone used
to take a second.

## What the limit on growth had been hiding

We took the limit for a guard against second clusters alone, and the simulator's share of the test command passed
without it. Then we ran 600 seeds each of clusters that grow from one, two and three nodes. **10, 2 and 0 failed,** all
by forking the history under the *same* id, with a minority failed.

**Two empty nodes took five for a pair** (one seed). In a pair, a node with a lost disk may vote, since nothing could
recover otherwise. A node with no log knows only the size that the cluster began with, so two such nodes, of a cluster
that began as two, elected each other. The exception now also needs the partner to have answered with a sound disk.

**A disk from before the growth was a majority by itself** (eleven seeds). Put back node 0's disk from when it was the
whole cluster, and it commits at once. By the same reasoning, two old disks could always do that to a cluster that had
grown from three to five, which the limit allowed. Cut off, such a node holds bit for bit what it would after an
ordinary restart, so it needs something from outside its folder.

| Option | Verdict |
|---|---|
| Wait to hear from others before trusting a disk | Safety would rest on a sleep, and it does nothing for a node that is cut off. |
| Distrust a log that knows fewer nodes than `cluster.toml` lists | A change can commit just before a power cut, with no disk knowing that it did. Every node would then distrust itself for good. |
| **Have `cluster.toml` name a committed entry from after the change** | Chosen. It feeds a rule that we had already: elect no log that lacks a known commit. Every sound majority has the entry, so nothing can block. |

With both fixes, 1,200 seeds of each size passed. The simulated operator now hands out the configuration after each
change, as the runbook always asked. Without that, the planted bug `old-configuration`, 10 of 600 seeds still fail, and
that is the truth about a machine that is restored whole, with its old configuration. We list it as known to be broken.
(That has since been [partly fixed](bugs/restored-founder-forks-the-cluster.md), and that planted bug is gone.)
The other planted bug, which forms a cluster whenever the initial nodes are all empty, fails 144 of 600.

A further 600 seeds that grow from one node then found a stall, in two of them. While the new nodes were still joining,
trouble on one of them made the only voter resign "so that another may try", and sit out for 10 s, again and again. A
leader now resigns only if some other node may lead.

## A second reading of every changed test

Someone who had written none of these fixes, nor those made beside them, compared each existing test, planted bug and
checker fault with its earlier self.

**One assumption was hiding a bug.** The simulated operator had begun to hand out the configuration, and we had listed
the restored machine as a limit without looking at what follows its fork. We tried 30 variations on the ledger alone. In
23, the *sound majority* lost: it yielded to the restored machine's later term, and then stalled or quarantined its own
logs. In two more, both histories went on for good. One machine of three was enough, and it did not have to be cut off.

| Option | Verdict |
|---|---|
| Limit growth again | A retired node that is restored still answers clients, and two disks of five could always do this. |
| Ignore every node that knows an older membership | A node that lags could then never catch up. |
| **Ignore, and quarantine, a node that has gone past a change without applying it** | Chosen. A node that only lags never has. It adds 24 bytes to each of the ledger's messages. |

The majority now carries on with all its data in every variation of the new test. The fork itself remains, since
the machine cannot know: with the old configuration, 6 of 600 seeds that grow from one node show it, and none of 600
from three. The simulator stops at the fork, so only that test covers what follows.

**Some tests had lost strictness, and have it back.**

- The test of a forged certificate could no longer fail on its 503, since its cluster had never been formed.
- Editions before 8 had also gained the new configuration. They pass without it.
- In a run with releases, the 30 s for recovery begin only once the build is sound. Those among the first 400 seeds now
  also run without releases.
- The checkpoint's property test had stopped counting bytes, and no real machine came back under a new id.
- Two fault tests of the overlay had gone with the rules for empty nodes. One passes unchanged. In the other, a node
  with no relays is heard within 320 ms like any member, where an empty one took 10.

One older test was wrong, and failed once: the framer's property test stopped sending when no *bytes* were left, though
an empty message still waited behind the throttle. It now sends until no messages are left, and passes that case.

**Two things are weaker by design.** A removed node that starts empty with a stale configuration waits, where it used to
be told to stop. And a second cluster, which now takes `form` with a stale configuration, is not stopped by the first.

Every planted bug is still caught. All 44 older kept seeds have the same settings, but only 17 still suffer the same
kinds of fault in the same order, 5 of them on the same nodes. Faults wait for moments such as an election, so any
change to a node moves the rest. A kept seed is no substitute for a test that sets up its case.

## What it taught us

When no rule on a node can be right both times, ask the operator: each guard that we had added instead only made the bad
case rarer. And a limit hides more than the thing that it was put there for. Whoever lifts one should aim the simulator
at the cases that it used to forbid, since the usual seeds seldom go there.

## Forming only once: the rules in full

A node with an empty folder cannot tell its first day from the day after it lost its disk. So it never forms a cluster
by itself, and waits in silence until a cluster writes to it. That holds whatever its `cluster.toml` lists and whoever
it can reach.

1. Each node gives its empty folder a random id, and syncs that.
2. `form` reads every node's (`GET /v1/formation`). If any node has joined a cluster, or does not answer, it sends
   nothing.
3. It sends the list to node 0 (`POST /v1/formation`, with an admin token). If that node's folder is still the empty one
   in the list, it draws the cluster's id and syncs it with the list. That one write is the decision.
4. Node 0 probes the others, which learn both. A node whose folder is not in the list has lost its disk since, and does
   not vote.

A crash therefore leaves one cluster or none, and a second or late request changes nothing. A `cluster.toml` to which
nodes have been added, or from which any were removed, is not formed again: run `init` for a new one.

Step 3 also takes a *ticket*: a hash of the cluster's name, its tokens and the id of node 0's empty folder. Only the
[permit](../crates/tidewater/src/permit.rs) gives one. That is a file which `init` leaves, and which records the first
folder that it is asked about, or else a `salvage`, and refuses every other. A copy of the permit is not valid, and a
copy of an empty data folder gets a new id. So one `init` makes one cluster, however its folder and its ticket are
copied.

Another `init` makes another cluster, with its own credentials. Without credentials, `--name` can give it the first
one's name. If such a *second cluster* is formed on the first one's initial machines, it
[gives way](../crates/ledger/src/rejoin/later_nodes.rs): a node quarantines its log once a majority of another cluster
of its name has replied to it from sound disks, all with ids that its own cluster has never given out. Of a pair, the
other node is enough. A cluster that `salvage` made never gives way.

## The requests behind the command

The command `form` makes these two requests. `GET /v1/formation` gives one node's `empty_folder` (an id, if its folder
is empty), its `cluster` (if it has joined one), a hash of its `settings`, and how many `nodes` its `cluster.toml`
lists. `POST /v1/formation` to node 0, with `{"folders": […], "ticket": TICKET}`, lists every node's `empty_folder` in
order, with what the command `ticket` prints for the first. It needs the admin token. `200` means that the node has
joined a cluster or is about to, and `409` says why it formed none. [forming.md](#forming-only-once-the-rules-in-full)
says why that is safe.

`form --from` first repeats `POST /v1/formation/restore` to every node until all name one `cluster`, and then gives that
to node 0 as `restored`.
